# A host with a final dot got a certificate that the commands refused

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** After `init --node db1.example.com.` the node served, but `status` said "No subject alternative DNS name matching db1.example.com found".

**Cause.** The certificate had the host as typed, and the JDK drops the dot from a URL's host before it compares.

**Fix.** The certificate leaves the dot out. One that was issued with it stays wrong until the node is replaced.

**Test.** `CertificateAuthorityTest`.
