# Going back one version erases every `REVOKE`

Security hole. Fixed.

**How it showed.** `SELECT` was revoked from `read`, a version from before rights ran on the same stores, and readers could read again under
both.

**Cause.** Rights were added to the catalog's root without a new format number. Unknown members were passed over, and the root was written
again without them.

**Fix.** The root has format 2. A coordinator reads formats 1 and 2, and refuses a root or a list of users that has a member which it does
not know.

**Cost.** The first start of this version closes the catalog to all earlier ones.

**Test.** `no_version_rewrites_a_root_that_it_does_not_wholly_understand` in `crates/catalog/tests/catalog/fencing.rs`

**Found by** the outside review of 5eb2023.
