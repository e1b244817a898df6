# A flood with no token failed the check of readiness

**Found by** running the script of [an earlier bug](../access/2027-01-07-open-routes-take-the-room.md) again on busy cores (K44). `/health/ready` got 429 in two of three runs, so a balancer would have dropped a sound node.

**Cause.** That fix gave the routes that need no token one budget, with a share for each. But a share bounds only what is reserved, which is 32 KiB for an answer, and a script or the API's description is several times that.
If many are granted before the first is made, as on busy cores, they outgrow the whole budget, and every other open route is refused. On quiet cores the script passed.

**Fix.** Each open route has a budget of its own, of half that size. So nothing that one route holds can refuse another.

| option | verdict |
|---|---|
| Take the two health checks out of the budget | `/metrics` would still go dark |
| Reserve each file's true size | The console's route would have to know it before it runs, and the size of `/metrics` is never known |

**Cost.** With all six routes flooded, they can reserve three eighths of the readers' budget again, where it was under a quarter.

**Test.** `FairShareTest.unreadAnswersThatOutgrowTheirRoomFailNoCheckOfReadiness` forces that order. It got 429 before.
The script then passed three times beside a system test, and once with its control. It had also passed once before the fix, so only the test shows the difference.
