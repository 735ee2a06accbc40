# An attached table refuses a renamed column's old name

Needless refusal (kn58). Fixed.

**How it showed.** `RENAME n TO old` and then `ADD n` gave 42701 in SeaweedFS's catalog, which gives every table a name mapping.

**Cause.** A mapping never gave up a name, whether or not a file needed it.

**Fix.** The name passes, unless a file of any snapshot has a column of that name and no field id. The commit requires that no branch has moved since the files were asked.

**A wrong guess.** The first fix looked only at the final schema's names and at the branches' heads. A name that was taken and renamed again, or that only a tag's file needed,
then passed, and PyIceberg's next rewrite lost the values (f3a). Now the mappings before and after are compared.

**Cost.** Such an `ALTER` reads all manifests, and the footer of each file that another engine wrote. A dropped column's name now also stays taken while only an earlier version needs it.

**Test.** `tests/test_attached_layouts.py`

**Found by** the outside review of known issues at a3f88f76, and f3a by the outside test of fixes at ae28ebab.
