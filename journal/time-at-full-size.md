# Where the time goes at full size, in 0.8.0

## Questions

These were written before any machine was borrowed. One 32-core machine saturates on the 40 sites' scans at about 130
releases a second, before the coordinator or a link is busy, and it has no machine that can be slow or die alone.

| | Question | Smallest cluster |
|---|---|---|
| A | Before any speed work: in which phase, and on which machine, does a first-time release spend its time at 14 a second and at saturation, after a restart with a history? | The reference network: 13 machines of 8 cores |
| B | After that work: the same, alternately with 0.7.0. Does it serve 500 a second for 5 minutes, and while a machine dies? What breaks at three times its capacity? | The same |
| C | Do 1,000 sites serve 100 light releases a second with p99 under 1 s? | 39 site machines saturate no earlier than the coordinator; with its 5 and the load, 45 |
