# Routing clicks so that a retry meets its first copy

## The problem

Three in a hundred attempts are retries. Some come hours later, through another node, and some with changed fields. A click
is counted once only if every copy reaches one place that decides in one order. The usual recipe for hot ads, a random salt
on the ad id, sends the copies to different places.

## Options

| route | retry meets its first copy | load | built |
|---|---|---|---|
| By ad | Only if the ad is unchanged | The viral ad puts 100,000 of 250,000 attempts/s on one shard | no |
| By ad and a random salt | No: with 3 shards, 2 of 3 retries count twice | Even | no |
| By ad and a salt from the id | Not across a change of ad, or of the ad's salt count | Even | no |
| Any shard, and claim the id in a second store | Yes, but a crash between the two writes loses or doubles the click | Two consensus rounds | no |
| **By the id alone** | Always | Even, whatever the ads do | yes |

The partition is CRC-32C of the id's text, modulo 512. The price is a second hop, to the advertiser's ledger shard. That hop
is off the confirmation path and is batched twice a second.

## Logging first and deciding afterwards

The shard logs every well-formed attempt, and each replica decides when it applies the entry. So the id and the click are one
write. A failed write claims nothing (`ClickLeaderTest.anIdIsNotClaimedByAWriteThatFailed`), two copies in flight are simply
two rows, and the archive gets the attempts with no trace of the decision.

Validity and the horizon are judged by the entry's stamp. A duplicate renews the horizon. That has a consequence which the
first reading of the rules hid: a chain of changed retries keeps an id known for days after its click has left the index, and
a void with no `event_time` must still find that click. So a duplicate carries its click's fields forward.

Letting only the leader decide was tried; see [click-path-speed.md](click-path-speed.md).

## How it is checked

`CountingModel` keeps everything and searches an id's whole past for each decision. `BorderTraffic` moves the clock onto the
rules' borders, or 1 ms beside them. `ClickShardPropertyTest` compares statuses and sums in three ways: straight through,
with a restart from the checkpoint after every step, and with a replay of the whole log. It also compares the bytes of every
batch that is delivered again. 1,000 seeds of each passed; the build runs 40.

Five off-by-one changes were planted at borders. The 40 seeds caught four. They missed the 60-day reach of a void with an
`event_time`, which has an example test of its own.

The first run found a real fault, and not in the rules. The verdict store swept obsolete files by the prefix `verdicts-`,
which the archive's Parquet files also have, and so deleted them. Each component had passed its own tests.
