# All fixes of 0.3.0

The changelog has a summary. This is the whole list, as it stood at that release.

## Fixed since format version 1

Together these cost up to about a sixth more CPU at 250,000 attempts a second, and a quarter more during a seal. At full load the difference is within that of equal runs. See [benchmarks](../../../docs/benchmarks.md).

Sealing and bills:

- Two similar sources, reasons or verdict ids stopped all sealing for good, and could fail `verify`.
- The manual's audit SQL gave a wrong total with several shards.
- The check after a seal could "mend" a right verdict history into a wrong one.
- A stale ledger replica, or a recount on a hung disk, stopped sealing. A recount that stands or crawls for 45 s now moves to another replica.
- Sealing starved on a busy machine. On saturated cores a recount now takes an equal share from clicks.
- `${NAME}` in a folder's path stopped sealing and `verify`.
- Adjustments on many shards, or an error in one day's invoices or in a merge, stopped a ledger shard.
- `export`, and the lists of conflicts and unmatched verdicts, failed while one replica was stale or damaged.
- A wrong value in one replica's memory could be copied to others, and keep a day from sealing. A checkpoint is now stored only once a majority has made the same. A replica
  that runs alone keeps its log until a second is back or its disk is at the reserve, and merging verdicts takes twice the CPU.
- A void that a leader had judged wrongly stayed in the click's story if no total showed it. Retracted and unmatched voids are now judged again after each seal.
- Days never sealed again after a fork or lost disks had left shards on both sides of a seal. A seal that rests on lost history is now withdrawn and made anew, so its invoices may change.
- `verify` failed a sound export after the billing zone's law had changed. New seals have the field `uneven_days`.
- `export` and `verify` failed in a folder whose path has both `\` and one of `*?[`.
- A ledger leader that alone couldn't write a statement held up the seal. A wrong index of old rows stayed, and a wrong archive file could replace a sound one.
- A missing cold file stopped a whole ledger shard at a merge or a close.
- The upgrade from 0.2.0 outvoted sound replicas, and a click that 0.2.0 had reinstated raised a false mend.
- A leader shows ledger entries and watermarks, and delivers counts, only once a second replica has made the same. This needs `upgrade finish`. Figures show two round trips later, and up to 6 s later while all followers lag.
- A replica that serves alone replays its log before it stores a checkpoint for a backup, a copy or a full disk, so that a wrong value doesn't spread. The shard pauses for that replay.
- A wrongly written file with the right CRC-32C went unnoticed if the other replicas had restarted. So did a ledger follower that had skipped a batch.
- A void of an id with millions of attempts made the recount run out of memory.
- After a fork, a seal whose carried rows were lost is made anew, with a new hash. A withdrawn seal caused a false `decision` mend, and could be shown for another 30 s.
- `verify` passed a ledger table with a forged page index, and failed a sound export under an Arabic or Persian locale.
- Before `upgrade finish`, a fork or lost disks could bill clicks twice, or stop sealing with no reason given. Sealing now waits, and `waiting_for` asks for `upgrade finish`.
- A checkpoint with a wrong value in an old part was stored though another replica objected. `export` asked only seven of nine replicas for a sound file.

Nodes and disks:

- Confirmed clicks were erased if a machine was put back from an image while the nodes that knew better were away. Those now [store them again](../../../docs/internals/forks.md) when they
  return, with their verdicts and revocations of tokens. A write that was answered `unknown` is stored more often, perhaps hours later.
- If all founders were set up again from `init`'s folders, the other nodes deleted their replicas. Now nothing is deleted, and the [empty cluster stops](../../../docs/runbooks.md).
- After most of a shard's disks are gone, an operator can [go on from a survivor](../../../docs/runbooks.md), with no backup. `nodes replace --survivor` writes the new machines' folders.
- A replica that caught up did without a damaged file while its holder was away for a moment. It now waits 10 minutes for each such file. One that kept failing restarted for ever, and never copied another's state.
- No leader stayed over a round trip of 0.6 s. The waits of an election now follow the round trip.
- A node whose disk reads take over 0.2 s passes its leads on. One that can't reach a leader whom the others follow is not ready.
- A drain waited for a dead node that the shard had already.
- A flipped bit in a log's last record could pass for a torn write. A shard stalled if the vote that it needed was in a log that had been set aside.
- By default a cluster of up to ten nodes survives any minority, with 7 replicas from seven nodes and 9 from nine. Nearly every node then holds all the data.
  The number follows the nodes unless you set `replicas`. `status` and `init` say what the cluster survives. A change of the nodes after which a minority of zones would be vital
  is refused until you choose a number.
- Lowering `replicas` or draining while nodes were down could drop a live voter, and end a shard for good.
- A node that was down during a change of the nodes never learned of it, so a sound majority could serve nothing.
- `nodes replace`, `add`, `drain` and `remove` could return before the new replicas served. `in_place` and `settled` now mean that they do.
- `nodes remove` with several ids is judged by the nodes that stay, through the new `POST /v1/nodes/remove`. `GET /v1/nodes` shows `format_version`.
- A refused `nodes remove A B` removed the first, and a failed `nodes add` or `replace` changed the cluster.
- `disk.reserve` was overrun while another replica was down or full. With one node at the reserve, clicks now get 429 while another is away.
- A silent connection between nodes is replaced after about 2 s. A leader that commits nothing, or whose disk or replica stands still, passes its lead on.
- `status` said healthy of a node that stored nothing. One that stops following for 5 s, or is 30 s behind, is now `catching_up` and not ready.
- A node that no data reached kept its leads, and one whose reads or log hung said that it was ready. A large request on a thin link cost a sound leader its lead.
- One shard without a leader failed `/health/ready` on every node. A hung disk held up another node's drain, and a follower with slow reads the archive.
- `status` called an emptied node healthy before it had its archive, missed a lost cold statement, and named files that had been fetched.
- An archive file that was damaged everywhere stopped its shard at each retry. Now only the requests that need it get 429. A manifest with wrong permissions kept a replica from starting.
- A node whose cold files were gone said healthy without fetching them. A start without the cold disk dropped the links of 0.2.0 to it.
- A disk error was taken for a missing file, and errors were told apart only in English.
- A file that was damaged on all replicas kept a new replica from starting.
- The scrubber could copy a sound file again and count it as damaged. A replica could stop over a file that had just been repaired.
- Repairs at a start, and a carried file that a replica can't fetch, now show in `status`.
- A cold disk that hung stopped archiving, sealing and dashboards. It now costs only reads of cold days, and `status` names it.
- A node labels its cold disk. While that is away, no file moves into the bare mount point, and no replica that needs its files moves to another node.
- A read error just after a seal could delete a carried file.
- A replica that moved kept all its cold files on the data disk until it served.
- A second process could open a serving node's `data.dir`.
- Small heaps ran out with long ids, a lagging node and many shards, long reasons in `causes.csv`, or heads of many lines. At 512m archive files are now half the size.
- `status` blamed the clock of a node that was starting. `local up` could return before the cluster served.
- A drained node deleted a fork's only clicks if its disk was low or its log had been set aside, or filled its disk and stayed. It now compares its rows without taking a copy.
- A node that returns from a fork is ready only once its clicks are stored again, and starts even if it has lost its `disk.label`. A machine that was replaced or removed logs what it holds.
- A control shard that went on from an older survivor forgot nodes that served, gave their ids out again, and later cut them off.
- After a network fault, a change of the nodes could be made again later, and undo a newer one. The fix needs `upgrade finish`.
- A second founding stops before `upgrade finish` too, if both sides run this release. A cluster is founded even if a founder loses its folders first.
- After the upgrade from 0.2.0, a machine that was put back and had voted since was believed.
- A click shard that stayed silent got requests for sound shards refused with 429.
- A hung cold disk could stop a ledger shard that had no need of its files. A new `cold.dir` went unnoticed while the oldest file was missing.
- A cold disk that was read-only or hung stopped a ledger replica that had merged a cold file. That file is now left behind, and the log names it.
- Old files stayed where they were while a seal was days late, or if `retention.hot` was raised together with a new `cold.dir`.
- A node that 0.2.0 had replaced at the same address never started its replicas after the upgrade.
- The copy for a new replica could fill the disk, and stop clicks and sealing. It now waits short of `disk.reserve`. Fewer `nodes replicas`, or `nodes resume`, calls it off.
- `nodes add` took the address of a drained node, added nothing and exited with 0.
- `status` went on naming a file that had been repaired. A node that was stopped under load logged an error for each request.
- The systemd unit starts after network disks. The upgrade's steps work a second time on a machine.
- A change of the nodes may name the `version` that it saw, as the `nodes` commands do, so that a late request undoes nothing.
- A founder that has never served sets aside a `roster` file that names no cluster, which could be another cluster's and stop this one.
- A new cluster is founded even if founders get another `data.dir` before the last one has run.
- A node whose reads of files hang passes its leads on after 3 s. So does a replica that wins an election and applies nothing.
- `lost-disks-are-gone` stayed on a drained node, and `status` called a restarted survivor lacking.
- A replica whose history lost a fork rejoins before `upgrade finish` too. Its manifest could stop growing after a fork.
- After a restart, `status` named files for minutes after they had come back. A `cold.dir` that is a file or a dangling link gets an error that says so.
- A log that was set aside is deleted only once the clicks that only it holds are stored again. A drained replica goes even from a disk with no byte free.
- A cluster that was restarted before its new nodes had run had no time, and answered `retry`. A new node that was down kept shards from moving to another.
- A `local` node ran on after `nodes remove --no-wait` and `nodes wait`.

Time, backup and restore:

- `restore --dir` replaces only what a restore wrote and no node has used. A refused restore changes nothing, and `local up` refuses a half-restored folder.
- A `restore` that replaces an earlier one reads the backup twice, and changes nothing if a file is damaged. It no longer leaves a node waiting for the earlier one's cold folder.
- After a full stop, a few wrongly dated clicks could pull the cluster time forward by being retried.
- After a stop of days, a backlog in order was lost to `too_old`. The cluster time now rises by at most 23.5 h a minute, also on a `local` cluster.
- A clock that was ahead on the machine that ran `init` got valid clicks rejected. Writes now get `retry` until that time, and `status` says why.
- A void with no `event_time` expired at a leap of the time, and its click was billed. While the time lags, it now gets `retry` unless its click is known.
- A node that missed `clock --confirm` undid it. A confirmation now needs the clocks of most of all nodes to agree.
- A short stop counted as a long one if the time lagged before it. A node whose clock was years off was shut out by TLS.
- `backup` and `gap` claimed to be complete into the future, and `gap` left out periods that a wrong leap had invoiced.
- A damaged `.snapshot` file failed every later backup. It is now named and deleted, but nothing is deleted after a failed read.
- A full backup disk was never pruned, and a backup waited for one sick node at every file.
- A restored rule with a limit kept voids of bursts that its snapshot lacked.
- A cluster whose configuration folders were all replaced believed wrong clocks. The time is now saved in `data.dir` too.
- A node served from a folder that was restored for another cluster, and `restore` took another folder's snapshot of the same number.
- `restore --dir` can be repeated wherever it was stopped, and nodes that were started too early can still be restored. A new cluster's folder may be copied over an old one.
- `backup` refuses a cluster that doesn't continue the folder's newest snapshot, where it used to prune that.
- `restore` names the tokens that work again.
- `backup` refuses a cluster that lacks the newest snapshot's last rows, tokens, rules or retractions, so another history prunes no snapshot.
- `restore` puts old files into `cold.dir` as it goes, so they need no room on the data disk.

Access:

- A revoked token acted if its request had begun before, and finished its downloads. A node without `seen-tokens` honoured a revoked admin token.
- The fraud role could read invoices through `/v1/explain`, whose changes now have `sealed`.
- Raw clicks in a backup, an export or a data folder could be read by every user of the machine.
- Unread answers to clients with no token failed other tokens' downloads.
- A cluster holds a million tokens at the default heap, in place of 100,000. At the limit, the last operator token can still be replaced and revoked.
- A node honoured revoked tokens for as long as its disk hung, or it was cut off. Now it refuses all tokens after an hour without the control shard's nodes.
- After a restart with no quorum, `status` takes any operator's token that the node knew.
- A node that had missed a new token answered it with 401. While a node is down, creating a token now takes 10 s.
- A node refuses a key that doesn't match its certificate, and `status` names an expired certificate. That and an absent cold disk have alerts.
- A revocation that was refused could take effect after a fork. Revocations are now taken one at a time.
- The audit line of a rule's retraction names the rule.
- A host with a final dot got a certificate that the commands refused.

Verdicts, rules and stories:

- Rules and previews ended nodes with `OutOfMemoryError` when shards were many or texts long. Their searches now take turns within an eighth of `memory.heap`. With 512m, retracting many rules at once takes several times as long.
- A request of verdicts does what its items would do one by one, also if it is large. `retract_if_found` could be stored with no void there.
- A repeated `retract_if_found` withdrew a void that had come since. It is now rejected as `void_came_later`.
- A reinstatement and a void within seconds were netted in one entry. Each now has its own, with its own reason and causes.
- A rule failed if it resumed after days or the time leapt, and a refusal restarted its review.
- Many old voids of unknown ids were never confirmed, and shut out other voids.
- Rules within the limits, or the review of finished ones, ended each control leader in turn. A rule that doesn't fit the heap now fails, and says so.
- A rule's figures counted voids that came too late for their clicks. A rule that was applied in the console could come back after its retraction.
- A rule with a limit counts the whole minute in which its range begins or ends. A rule catches up though its source keeps sending.
- A story told a billed click as uncounted, a reused id by an older click, and a click just past 62 days as not void.
- The console acts only on the click that it shows, and keeps to the range and figures on screen. It says when it is out of date, or an outcome is unknown.
- The console used the browser's zone rules in place of the cluster's, which `GET /v1/zone` now gives. It saved a proxy's sign-in page as a download, and listed a void
  under another click with its id. A story now gives each void's `click_event_time`.
- `/openapi.json` has all fields of a verdict, and a number for `limit`.
- After a fork or lost disks, a watching rule skipped clicks, and its retraction missed voids. It now starts over, and shows `applying` for a while.
- A `retract_if_found` could miss a void that a returning node was just storing again.
- Requests that came at once passed the limit of 100 waiting voids for an id. Near the limit they may now get `retry`.
- Voids went unanswered if a locator that was mended, or was yet to be, was lost on every replica.
- A click that the recount had restored could lead to an entry that lacks it. The fix needs `upgrade finish`.
- A request whose missed `retract_if_found` had been logged was answered `unavailable`. It is now `unknown`.
- The console lists the verdicts of a click over 62 days old, and can retract a recent void of it.
- Rules began no pass while the cold disk hung, if a click shard had stored nothing for `retention.hot`.
- A rule with `max_clicks_per_minute`, or its preview, failed on tens of millions of harmless clicks. It now counts them in slices, which takes longer.
- A sender's verdict with an id like `rule-2-TIME` left that rule's void without effect. Such a void is now `invalid`, and such a retraction gets `no_void` unless its void is there.
- An entry past a click id's 200th verdict has its cause and is `complete`, unless it was written in format version 1.
- The console confirmed a rule and never made it, if an earlier one differed only by the text `null`.
- A later page of counts left out late clicks that had come since the first, and could show a lower revision.
- The console's page of a minute named a typed `as_of` as its watermark.
- The console left a rule's empty source and its seconds out of its description. Counts by hour overlapped where the clocks change by half an hour.

Clients and commands:

- A shifted CSV row was billed wrongly if the header ended in a separator.
- A CSV row with a comma before its time's milliseconds and an empty last value billed another advertiser.
- `void --retract --verdict-id rule-N` withdrew that rule's own voids.
- `void` could read another click's id from `causes.csv`.
- `void --retract` exited with 0 while the void stood that a row had given before it had a `verdict_id`.
- `import` turned an empty source into none. In the CSV of `clicks` it is now a lone apostrophe.
- The console didn't say that an unlisted void keeps an old click void.
- The rows of one click id keep their order in `import`, `void` and the Java client's `submit`. A later row could be billed, or a retraction overtake its void.
- `void --retract` withdrew what 0.2.0 had voided from any file of that name, and missed voids from before a row's time was mended. It now reads a story for each row.
- `void --retract` could reinstate another click with the row's id. `void` now fails a row with no time that only repeats the void of an earlier click.
- `void` leaves out a listing's duplicates, whose clicks may be honest ones, and refuses a row that voids what a row above retracts.
- A CSV row whose id was a macro such as `[click_id]` became the header. A line that may be either now ends the file. A JSON field `received_at` switched off the checks of ids.
- `import` and `void` refuse `+250.000`, read on after a broken quote, and take JSON objects on one line, and U+FFFD in a source.
- A download that was cut off passed for whole behind a proxy that speaks HTTP/1.0, as nginx does by default.
- The manual's senders took a proxy's page for a confirmation. After an interim HTTP answer, the Java client mixed up outcomes.
- Uploads and downloads make headway on a slow link. `writeTimeout` also bounds the wait for a connection.
- A connection that had died in silence could end `feed`, and many such cost a click ten minutes.
- Commands leave a silent address, and go on after a proxy's 502 or 504. `import` says at once if TLS fails.
- `import` and `void` dropped rows above a CSV header in silence. They are now bad rows.
- `void --retract` reported success while a void from another token kept the click void. A file that retracts its own voids can be sent again.
- `feed` erased delivered entries from a file that was put back or joined on to. It now cuts only entries that the feed gives again. Otherwise it stops, as it does after a kill at the first byte of a file that is then emptied.
- A batch that a proxy refuses with 413 is sent in parts. The console's CSV files ended with the end mark behind a proxy that drops its header.
- A late try of `void --apply` or `POST /v1/rules` could bring a retracted rule back. The whole fix needs `upgrade finish`.
- With many shards the feed gave a cursor that no node took back. `feed` repeated entries if its file was rotated after a crash.
- `void --retract` could exit with 0 while the file's own void stood, and could reinstate an earlier click with the same id. `void` took a proxy's 404 for an unknown id.
- In joined CSV files, rows below a header in another order voided the wrong clicks or billed the wrong advertiser. A line that may be a header now ends the file.
- `void` and `import` name each line above a header that could be data, and `void` says how many of a listing's duplicates it leaves out.
- `feed` stored nothing on a link of 512 kbit/s. A node now keeps sending while the client takes 1 kB a second, and the Java client halves a batch after a 408.
- Closing the Java client could print a `RejectedExecutionException`.
- A click or void that was rejected could count seconds later, through an earlier try between nodes. While such a try may be stored, the answer is now `retry` with `unknown`.
- `void --retract` exits with 1 while a later void of its token stands that may be the file's: one under any `--verdict-id`, or from another folder.
- `void --retract` exited with 0 while the file's void stood on a click over 62 days old. It now reads the new `GET /v1/verdicts`, which needs `upgrade finish`.
- A CSV row with an unquoted separator in a text and an empty last value was read shifted, which could bill a wrong cost or lose clicks. It is now a bad row.
- `import` took a macro such as `{sub1}` or `[gclid]` for a click id, so that different clicks counted as one.
- `feed --follow` ended when its only node restarted. After its first page it now waits out any outage.
- After a try that may be stored, the Java client, `import` and `void` report `too_old`, `in_future`, `ambiguous` and `too_many_waiting` as unconfirmed. The manual's Python sender sets `may_count`.
- After a 408 or 413 the Java client paused after every part, and its parts never grew again, so batches ran out of time.
- `void --retract` missed voids of a file that had been sent again, and works for an id with 20,000 attempts.
- `causes.csv` spelled the ids `-x` and `'-x` alike.
- `void` could take a report's title, such as `Group by,Click ID`, for the header, and void a wrong id. It now names both lines and voids nothing.

## Fixed since 0.2.0

- A click or a verdict that the recount corrects is now [mended](../../../docs/internals/mending.md) for stories, raw clicks, explanations, rules and later
  verdicts too. A restored click used to read as a duplicate, and rules skipped it.
- Two leaders could commit different entries at one place in a shard's log, and a sound majority could elect nobody. Consensus no longer
  uses Apache Ratis; see [replication](../../../docs/internals/replication.md).
- One start of all nodes without their data volumes ended the cluster. The intact disks now serve again by themselves.
- A log segment that the disk can't read no longer restarts its replica for ever. The replica sets the log aside and rejoins.
- A machine that was replaced or removed is shut out if it boots again. It used to serve under its old id, and made its replacement drop
  its logs. `GET /v1/nodes` shows each node's `generation`, which `nodes replace` raises.
- A node that ran out of network buffers could send one message with the data of another. It now drops the connection.
- A slow name server no longer holds up heartbeats and votes.
- Scrubbing keeps to `scrub.rate`, reads the logs and the newest files at least twice a day, and resumes its pass over old files after a
  restart. A file that can't be opened is copied again, and no longer ends the pass.
- A backup and its pruning take time for what is new, and no longer look at or hold the name of every old file.
- Scrubbing many small files no longer takes a fifth of a core, and a start that meets a damaged file no longer looks at every old one.
- Moving files to `cold.dir` no longer looks at every old file each hour.
- A replica that copies a checkpoint keeps its own until the copy is whole. Losing the source could leave a shard with none.
- A checkpoint that can't be read stays on disk until another replaces it, since it may be the only one.
- A damaged file is mended even if the other replicas have other bytes in the part of the checkpoint that names it.
- A node tries again if it can't delete a replica that has moved away. The folder used to stay until the next start.
- A node refuses a `data.dir` that holds a backup or an export.
- A node needs no `/tmp`: its native libraries come unpacked in `lib/native`.
- A JVM's warning goes to standard error. The launcher could take one for a class name, or save it into a token's file.
- A command fails if its output can't be written, or if a proxy answers with a page of its own. Arguments and output are UTF-8 under
  `LC_ALL=C` too.
- `counts --step day` shows its first day whole, and the default range ends at `--to` if that is given.
- `feed --follow` goes on in the new file after logrotate empties or renames it, and cuts nothing off a file that something else changed.
- `load` no longer ends with a parse error when it reads a status during an outage.
- A finished move no longer fires `ShardLacksReplicas`.
- `init` and `nodes` accept host names with an underscore.
- A backup is one moment: rules, their voids, tokens and seals agree, and are complete up to the printed time.
- `backup` refuses a folder that holds something else, and deletes only its own files. `local up` and `restore` no longer write
  over a cluster whose `admin.token` was moved away. Every command refuses a URL such as `s3://x` in place of a path.
- Clusters that share a `cold.dir` no longer overwrite or serve each other's files.
- A node that restarts in a minority no longer honours a token that it had seen revoked.
- The admin token stays revoked on nodes that are added or replaced. Those nodes also get the settings that `init` was given.
- The audit log has exports, backups and refused tokens.
- A void and a retraction in one window at the same moment get a `fraud` and a `reinstated` entry. They used to be netted, and at one price left no entry.
- An `as_of` read from before a shard's first publish no longer claims a watermark whose clicks it leaves out.
- A replica reads each locator back before a checkpoint names it, so one that was written wrongly doesn't spread to replicas that catch up.
- Replicas compare their locators, verdict runs, manifests, ledger files and checkpoints, and one that a majority contradicts copies another's, also after a restart. See
  [derived state](../../../docs/internals/derived.md).
- A replica that can't decode its checkpoint, or keeps failing from it, copies another's. If none has a sound one it halts, and `status` says why.
- One wrong bit in a batch of counts could stop every replica of a ledger shard, or a period from ever sealing.
- Each ledger replica computes its own publishes and merges, so one node's wrong bit can't reach the others.
- Correcting a period needs memory for a fixed number of sums, however many ads differ or exist, and mends thousands of scattered windows in one round.
- A leap of all machines' clocks no longer seals the future or rejects clicks as `too_old`. [Cluster time](../../../docs/time.md) follows the
  monotonic clocks, and `status` and the alert `ClusterTimeApart` say when the wall clocks differ from it.
- `import` and `void` misread some files in silence. They now refuse rows that are cut or too long, stray quotes that join rows,
  marks such as `NULL` and `#N/A` as ids, ids that a program has rounded or wrapped, and time patterns that name a field twice. They
  follow a second header, read JSON that spans lines, and take no look-alike for a field that is present. See
  [what is read](../../../docs/fraud.md).
- What `clicks` prints comes back unchanged through `void` and `import`, whatever the ids are.
- A gzip body or file with a bad or cut later member stored its first part, and reported success. Now nothing of it is stored.
- A time may have any number of digits in its second, and a query may hold unescaped UTF-8.
- The Java client gave results to the wrong items if one held a CR, dropped futures at `close()` and with a very long timeout, and never
  returned from `flush()` while another thread submitted.
- The client and the command line keep a base URL's path, try all of a name's addresses, and accept names like `billing_node_1`.
- A replica that didn't write an archive file checks it against its own log before the log is trimmed, so one wrong writer can't change a
  bill. The recount and `verify` check that digest too, and refuse a `click_id` that lies in another shard's archive.
- The recount could take a failed read for the end of the rows, and miss duplicates.
- A day with many repeated ids seals at `disk.reserve`: the recount makes more passes where it used to spill until the disk was full.
- Voids of old clicks, or an id that is sent every day, no longer make a seal read two months of the archive, or an export hold them. The
  recount [looks up single old rows](../../../docs/internals/sealing.md), and the seal fixes a small file of them.
- Listing an old period's conflicts no longer delays the next seal.
- `verify --seal-hash` passed an export with rows in `empty/`, an added folder, lines that cancel out or invented evidence, and exports
  with different copies of a shared file. It now also refuses any file that `export` didn't write, so keep notes outside the folder. It
  says when a period followed a restore.
- One false duplicate from a leader stopped its shard for good. Logged duplicates are now checked, and a false one is taken for a click.
- An advertiser with millions of ads no longer exhausts the heap at the cut, in top ads or in a printed invoice.
- Invoices and dashboards' roll-ups are checked against the ledger's entries before anyone reads them.
- A page of counts costs the same in a long range as in a short one.
- One token's reads, unread answers or unfinished bodies no longer fail other tokens' requests. Each token has a share, and its further reads wait or get 429. A read stops when its client has gone.
- Clients' connections take at most half of the open files that a node may have. At the limit an idle connection is closed to admit a new one.
- An advertiser's list of invoices takes three messages, not two for each day.
- A void reaches the click that was meant. One whose `event_time` was a second off could credit another advertiser's later click with
  that id, and one with a retry's time found nothing. It now names the click with the nearest attempt, within 24 h 5 min.
- `void` no longer credits another advertiser for a conflicting duplicate in a listing, and voids both clicks of an id that is listed twice.
- `void --retract` no longer withdraws the voids of another file with the same name.
- Repeated verdicts no longer fill a node's memory and disk, or slow the seal. A verdict's reason is stored once, in the archive.
- `GET /v1/clicks` with an `event_time` no longer answers about a later click with that id, and lists the retries of every day. Its
  answer has the click's `event_time`.

- Checkpoints no longer list a click shard's folder, which stopped confirmations for seconds once it held a year of files. A start, a seal
  and an export read only the recent days of the archive's manifest.
- A start lists no click shard's folder, but for the first after the upgrade. A catch-up and the rebuilding of a lost file no longer need memory
  for every archive file. Old seals lie in files of the control shard, and `status` no longer reads them.
- An entry keeps its causes for 62 days however old its click is. Past that, the answer names the export that has them.
- Explaining a large entry takes bounded memory, runs behind publishing, and stops when its client has gone.
- A small heap gets smaller segments, so full requests with ordinary ids on many connections no longer end a node that has 512m.
- A ledger replica whose entries differ from a majority's replaces its state by itself. Merges are checked against their inputs.
- While one click shard refuses a rule's voids or retractions, the rule no longer stores them on the others again every second.
- A `histories-*.run` file that every replica has lost is rebuilt from the archive. It used to stop the shard, and every watermark.
- One unexpected error no longer ends the moving of cold files until the next restart.
