# A node that returns from a fork is ready before its clicks are stored again (open)

**Found by** an independent reading of the tests, made by a model: `LostMachinesTest` waited for `rescued/` to go, so no test showed this known issue.

**How it shows.** The only holder of some confirmed clicks returns and says that it is ready. A day that is cut just then lacks them, and they are on the next day's invoice.

**Cause.** Readiness doesn't wait for [the rescue](../docs/internals/forks.md). No fix was tried with this test.

**Test.** `LostMachinesTest.aWitnessThatIsReadyHasStoredItsClicksAgain` cuts the day as soon as the node is ready. It is a race, so it may pass or fail. The two days together must bill every click either way.
