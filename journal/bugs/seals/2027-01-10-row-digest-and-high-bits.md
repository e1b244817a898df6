# The digest of rows can miss a high bit that is flipped in a whole column (open)

**Found by** a property test of the packed wire, whose first digest had the same form. It has not been seen in the archive.

**Cause.** A value's digest is two multiplications with one shift between them. Flipping the value's top bit therefore changes it by one of only two amounts, which are opposite. The rows' weights are their odd positions,
so if a faulty writer flips that bit in every row, the changes can cancel. That is likeliest in a file of a few rows. One flipped value always shows.

**Why it stays.** Released manifests and seals hold these digests, so a stronger one would be a second digest beside the first, in the writer, the checker, the recount and `verify`.

**Test.** `RowDigestsTest.aTopBitThatIsFlippedInAWholeColumnChangesTheDigest`, a `@KnownIssue`.
