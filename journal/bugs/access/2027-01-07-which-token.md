# `--dir` used the admin token though `$CLICKLEDGER_TOKEN` was set (part of K70)

**Found by** a reading of the notes of earlier work, and shown by the new test before the fix: with an ingest token in the variable, `token list --dir D` succeeded.

**Cause.** The folder's `admin.token` counted as a `--token-file`, which comes before the variable. The help of each option claimed to give the token. So a user who
meant to act with a narrow token acted as `admin`, and verdicts named the wrong author.

**Fix.** `--token-file`, then the variable unless it is blank, then the folder. `demo` and `bench` keep the token of a cluster that they made themselves.

**Cost.** With another cluster's token left in the variable, `--dir` now gets 401. And a file that was voided that way had its ids from the name `admin`, so retract
it with the variable unset.

**Test.** `CredentialsTest.theTokenInTheEnvironmentComesBeforeTheFoldersAdminToken`.
