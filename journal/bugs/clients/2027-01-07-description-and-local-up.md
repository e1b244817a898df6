# The API's description was wrong, and `local up` returned too early

**Found by** earlier checks of the manual, made by a model (K69, M9).

- `/openapi.json` typed `limit` as a string. Its verdict lacked `advertiser_id`, `public_reason` and `retract_if_found`, since it is made from a record that nothing else reads.
  Both are right now. Test: `ReadsTest.theDescriptionHasEveryFieldOfAVerdictAndANumberForALimit`.
- `local up` on a stopped cluster gave up after 20 s, or when a node exited, and still exited 0. Its test excused just that. It now waits as for a new cluster, and fails with
  the reason, leaving the other nodes up. Test: `LocalUpTest.aClusterThatWasDownServesOnceItIsUpAgain`.
