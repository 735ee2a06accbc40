# A filter on partitions does not shorten the listing of a folder whose columns are inferred

Broken promise. Open.

**How it showed.** `SELECT count(*) FROM 's3://bucket/events' WHERE day = 250` lists the files of all days. The answer is right, but slow for a large folder.

**Cause.** The columns are inferred from a sample that includes the newest files, which only a whole listing finds.

**Fix.** Only for declared columns. Inferring them from a part made the schema depend on the filter. [Listing large folders](../listing-large-folders.md) has the options that were weighed.

**Test.** `tests/known_issues/test_lake.py::test_a_filter_on_partitions_shortens_the_listing_of_a_folder_whose_columns_are_inferred`

**Found by** trying other engines' bug reports.
