# A short stop counted as a long one after a lag (K37)

**Found by** the independent check of the clocks, made by a model.

**How it showed.** The wall clocks had stepped 4 minutes ahead, which takes three days to slew. After a full stop of 2 minutes, live clicks got `retry`.

**Cause.** The stop was measured from the saved cluster time, so the lag from before was part of it.

**Fix.** A node also saves the lag, and takes it off. After a short stop, a lag of up to 5 minutes ends. A larger one stays, and the time moves by the stop alone: going to the
wall clock would let any restart confirm a leap of days.

**Costs.** The lag is new in format 2, and is saved only once an upgrade is finished. A short stop can now move the time by up to 10 minutes on the machines' word, not 5.

**Test.** `NodeClockTest.aLagFromBeforeAStopDoesNotMakeItLonger`.
