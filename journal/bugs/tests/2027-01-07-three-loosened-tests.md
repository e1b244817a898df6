# Three tests of nodes had become looser

**Found by** an independent reading of the tests' changes since 62b83da, made by a model.

| what was looser | why | now |
|---|---|---|
| `SickNodeTest` counted only the terms that got a leader | Terms began to follow the clock, so their difference was no count any more | It notes each member's term after every event, with the same bound |
| The system test `MembershipTest` no longer grew to five nodes by two plain additions | A drain was put between them | It does again, and raises the replicas by the command too. The drain has a test of its own |
| The simulation had silent lanes and stuck loops in 35% of its usual schedules | They were moved to a timer of their own | 60% again |
