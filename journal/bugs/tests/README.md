# Bugs: tests

- [The simulation audited before a rescue had ended](2027-01-07-audit-before-the-rescue.md)
- [The simulation's check of checkpoints didn't know that a copy's wait ends](2027-01-07-check-ignores-a-copys-wait.md)
- [The simulation excused more than it had to](2027-01-07-loosened-simulation.md)
- [`RouterTest` failed when the machine stalled](2027-01-07-router-test-stalls.md)
- [Three tests of nodes had become looser](2027-01-07-three-loosened-tests.md)
- [Checks of `verify` that no test missed](2027-01-07-untested-refusals-of-verify.md)
- [Two demands of `WrongStateTest` that a sound system could not meet](2027-01-07-untold-wrong-files.md)
- [Appends queue for ever behind a slow read, in the simulation](2027-01-08-appends-behind-a-slow-read.md)
- [The tests' browser could miss a button](2027-01-08-browser-press-missed.md)
- [A test assumed a revision's number](2027-01-08-test-assumed-a-revision-number.md)
- [A test looked back at a watermark that later clicks could share](2027-01-08-test-looked-back-at-a-shared-watermark.md)
- [A test's sick node held up its sound one](2027-01-08-test-nodes-shared-a-lock.md)
- [Tests let go of ports that they still needed](2027-01-08-tests-let-go-of-their-ports.md)
- [The test of a leader that cannot write its statement rested on its seed](2027-01-09-pinned-test-of-a-failing-statement.md)
- [A test deleted a file that one replica then wrote again](2027-01-09-test-lost-a-file-that-a-replica-rewrote.md)
- [A test deleted the folder of a recount that had yet to end](2027-01-09-test-deleted-a-running-recounts-folder.md)
- [No system test met starved cores](2027-01-09-no-test-met-starved-cores.md)
- [CI's test jobs could delete each other's classes](2027-01-09-test-jobs-deleted-each-others-classes.md)
- [Two fixes of 0.4.0 had no test](2027-01-09-two-fixes-had-no-test.md)
- [The browser's driver could take a stopped node's port](2027-01-10-browser-driver-took-a-nodes-port.md)
- [`RouterTest` allowed for only one of a stall's two refusals](2027-01-10-router-test-missed-a-kind-of-stall.md)
- [A test started a recount service beside one that had yet to end](2027-01-10-test-restarted-beside-a-running-recount.md)
- [The simulation did not wait the five minutes that a word can take](2027-01-10-simulation-did-not-await-a-word.md)
- [A peer message of "impossible length" in a fault test](2027-01-10-impossible-length-from-the-test-proxy.md)
- [The simulation held a read to a lost history](2027-01-10-read-held-to-a-lost-history.md)
- [A test copied the disk of a paused node that still ran](2027-01-10-paused-node-ran-on.md)
- [CI's jobs spoiled each other's downloads](2027-01-10-ci-jobs-spoiled-each-others-downloads.md)
- [Two tests started the same fixture at once](2027-01-10-two-copies-of-a-fixture.md)
