# A node answered a new token with 401

**Found by** the independent check of the clients, made by a model, as a lead from reading.

**How it showed.** A node that was paused or cut off while a token was created called it unknown, until its last word from the control shard was 10 s old. Clients take 401 as final, and drop their batch.

**Fix.** If a node is unreached, the secret is handed out only 10 s later. By then each node has either read the table since the creation, or answers unknown tokens with 503.

**What lost.** Asking the control shard before each 401 would let strangers load it. A 503 for the first try would hide a wrong token from someone who tries it by hand.

**Cost.** Creating a token takes 10 s while a node is down. They count from the commit, so that the answer comes within the command's 15 s. Revoking doesn't wait.

**Test.** `TokenRoutesTest.aNodeThatHasNotHeardOfANewTokenDoesNotCallItWrong`.
