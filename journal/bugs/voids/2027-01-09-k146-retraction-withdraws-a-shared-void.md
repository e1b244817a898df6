# `void --retract` withdrew a void that another token had sent too

K146. **Found by** the independent check of earlier checks' leads, made by a model, on 0.4.0.

**How it showed.** An id got 100 verdicts, and a few more in each later month. On day 180 two tokens voided its new click with the same file, and on day 190 one of them retracted that file.
The command should have refused. It exited with 0, and the click was billed again. The manual had admitted this, as A13.

**Cause.** `VerdictHistory.tellsAll` inferred from the length of its list that no verdict was left out. The list shrinks as verdicts are forgotten, so it looked complete again without the second token's void.
By the code, a mend trusted the same answer when it asked whether a verdict had come since its draft.

**Fix.** Whenever a history with a full list is changed, the store gets a note under a name of its own, as for a missed retraction. The note is read for 62 days, and a void can be retracted for 60.
`Verdicts.tellsAll` asks for it, for `lists_repeats` and for mends. The note is made before the list shrinks, so it covers lists that filled under earlier releases.
Only entries of format 4 make notes (`Upkeep`), so replicas of both releases store the same until the upgrade is finished. A replay of the archive makes them again.

**Not chosen,** and not built:

- A stamp inside the history. Every mend would have had to carry it over, and to leave it out of its comparison.
- Telling it from the keys, with no new state. A later repeat that is listed hides an earlier one that is not.
- A note that the leader logs as it screens a request. That needs no new format, but can't see the verdicts that are still queued.

**What remains.** A list that shrank before the upgrade was finished has left no trace. That takes an id with verdicts over 186 days.
A story's `lacks` and `isCutShort` still go by the length. By the code, that can only make a check judge the id again.

**Tests.** `BusyIdTest`, whose three cases of this fail without the note, and `SharedVoidTest` with the command. The check's script passes, with and without its trigger.
