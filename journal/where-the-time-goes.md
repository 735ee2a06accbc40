# Where the time goes

## The question

On 600 workers the job took 21 s, of which the hardware needs about 9.5. That run kept only each stage's start and end, and links have been encrypted since.
One machine cannot say what 150 wait for at a barrier, since its 600 processes share 32 cores. So: for each stage, when have half, nine tenths and all of the machines finished,
what do they do until then, and why are the last ones last? The smallest cluster that answers is the full size, for a few minutes.
