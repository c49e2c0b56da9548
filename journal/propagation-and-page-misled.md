# Propagation and the status page misled (S39)

**Found by** a model that used the page in a browser.

| Symptom | Cause | Fix |
| --- | --- | --- |
| On an idle cluster, one paused agent made the p50 read 90 s | Its probe was sampled ten times a second, and prompt subscribers only after an epoch | A repetition needs a new epoch. An answer after more than 10 s adds no sample |
| It stayed `lagging` after a long pause | A sample was current for as long as its own delay | It expires 3 s after the answer, unless a probe is outstanding |
| The 50 PGs were not the worst | Inactive PGs and those below `min_size` shared one page, in the order of ids | Inactive PGs are fetched first |
| "Complete copies 0" meant daemon 0 | Bare ids | "Complete on: daemon 0" |
| A failed rack hid a lagging host | The ten longest lags were all the rack's | The most frequent kind and state is evicted first |
| 200 faults hid another sender's | Older faults were fetched by cause only | After a gap, the page reads 300 faults, more than a member retains before commit |

**Cost.** During a flood of faults, the page makes one more request per refresh. A rare sender of a frequent fault *after* commit is found only among the latest 300.

**Test.** The last three tests of `test_status_page.py`, in Chromium, and `FailedRackHidesNoLaggingHost`.
