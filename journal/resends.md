# Resends in an overload

## Problem

A call was resent once it was 1.5 times as late as seven eighths of the sites, or after 500 ms. That fits
a network at rest. In an overload, the largest sites are always that late, and most rounds take over
500 ms. With no message lost, resends were 35 to 47% of the calls, and each went to all three replicas.

## Options

| Option | Verdict |
|---|---|
| A timeout per site from the mean and deviation of its durations, as in TCP | Not built. Heavy calls vary tenfold, so a loss at low load would wait several times as long as before. |
| Receipts, or a list of pending calls in each reply | Not built. They add messages or bytes for the coordinator's loops, and say nothing about a call that is still in a queue before the site. |
| A budget of resends alone | Not built. While a leader's connection is cut, every call needs its resend, and would wait for the budget. |
| **Tokens that only needless resends use up** | Chosen. `coordinator/commit/resends.py` has the rule. |

The coordinator cannot infer whether a resend was needed: the first reply may be on its way. So a reply
names the transmission that caused it, as in TCP's Eifel detection. Each site has four tokens per call
type and lane, and gains one every 4 s. With a token, the timing is as before. Without one, a resend needs
a later call's answer and 1.5 times that call's duration, or silence for 1 s and four times the latest
duration. An error reply, a new site leader and a stalled follower cause a resend at once, as before.

## Measurements

Sixteen sites of one replica and 20,000 to 3 million rows, with the coordinator and the load, on 4 cores
of a machine at a load average of 84 to 158. The backlog has 256 requests in flight, and 0.5% of the calls
fail. Resends per 100 calls, one run each:

| Variant | 1,200 releases | 3,000 releases |
|---|---|---|
| Before | 27.9 | 31.9 |
| Tokens; an overtaken call is lost after 3 times the later call's duration | 8.4 | 12.7 |
| **The same, after 1.5 times** | 11.6 | 8.2 |

The machine's load hid any difference between the two ratios, and in the drain rate (91 to 139 a second).
The smaller ratio recovers a loss sooner. The initial tokens alone allow 4 to 11 resends per 100 calls in
runs this short.

## The cost

A loss at a site that has used up its tokens is noticed from its own durations, and not from the other
sites'. If no later call of that kind is answered, the resend waits for the next token or for that silence,
which is at most 10 s.

## Calls that overtake each other

A site's three replicas each run several calls, so in a backlog a short call overtakes long ones all the time. The latest
duration then made them look lost: at three times the capacity, resends were 39 to 63% of the calls to 13 sites.

| Change | Resends |
|---|---|
| Compare with the site's peak duration, which decays in 10 s, and count silence from its last answer | 16 to 28% in those runs of 6 s, which are mostly onset; from 27% to 13% in one run of 20 s |
| No token is spent while the site's answers take over 1 s | None after the first 10 s of a synthetic backlog; not measured alone on processes |

A real loss in a backlog is now noticed after 1.5 times the peak duration, and at most 10 s. The onset of an overload still
causes resends, since nothing has been measured yet. Only a receipt from the site would prevent those.
