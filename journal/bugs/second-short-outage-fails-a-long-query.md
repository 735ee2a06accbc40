# A short outage fails a long query at once, if there was another over two minutes earlier

Broken promise. Fixed.

**How it showed.** By reading the code.

**Cause.** Tasks and uploads never forgot their first failure for want of a store.

**Fix.** Failures more than a minute apart belong to different outages, each of which gets its two minutes. The ninth outage of one task
ends it.

**Test.** The script `two_outages_far_apart`.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
