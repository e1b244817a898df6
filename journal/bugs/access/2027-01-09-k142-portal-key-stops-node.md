# An unused key in the portal's set kept a node from starting

K142. The independent check of outside programs found it, on 0.4.0.

**How it showed.** Some providers publish an Ed25519 key beside their RSA keys. With such a set in `portal.keys`, the node exited, and didn't say which key was at fault.

**Cause.** `SignedTokens.readKeys` wanted every key to be one that it could use.

**Fix.** It logs and leaves out the public keys that it can't use, short RSA keys included. It still refuses a private key, and a set with no key left.

**Test.** `SignedTokensTest.aKeyOfAnotherKindIsLeftOut`.
