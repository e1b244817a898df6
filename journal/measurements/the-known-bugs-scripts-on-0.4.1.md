# The scripts of the known bugs, run on 0.4.1

Each known bug has a script that shows it on real nodes. With `--control` it leaves the trigger out. These runs shared their cores with other work, at a load of up to 200 on 32 cores.

| scripts | commit | result |
|---|---|---|
| K1 to K88 | 47e1a2b2 | 81 of the 83 bugs with a script did not show. K34 and K38 ran past their time limits, and passed on 997161c6 with less load |
| The controls of K90 to K146, without K140 | 08dd31eb | 48 of 55 passed. Seven failed in their set-up |
| Those seven, in changed copies | 8327988c | Five passed. K111 and K117 ran past their time limits, and their controls were not run again |
| K111 and K117, with their triggers | 997161c6 | Passed |

K93's control failed once before its trigger, at an assertion that printed nothing, and then passed four times. That was not traced.

The copies differ from the first scripts only in their set-up:

- Kafka connectors have the settings that the sink now demands (K106, K111, K131, K132).
- The first restore fails with 403, since one now waits out a 503 (K117).
- The control confirms the time at a node that was not rebooted (K121).
- The clicks are larger, so that the log is trimmed ([K35](check-of-the-changed-tests.md#a-moved-replicas-cold-files-k35)).
