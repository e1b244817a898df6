# A comma in a time billed other advertisers

Superseded by [CSV: named dialects, and one rule for padding](../../decisions/csv-dialects-and-padding.md).

**Found by** the independent check of the clients, made by a model.

**How it showed.** Under `click_id,event_time,advertiser_id,ad_id,cost_micros,source`, the row `ID,2027-01-08 11:20:03,123,17,4211,250000,` was billed to advertiser 123, with exit code 0. Logging libraries write times so.

**Cause.** The wrong guess that only a text or a number with grouped digits holds a comma. So the empty value past the header's end passed for padding.

**Fix.** A row that is longer than its header is refused if its time ends in whole seconds and digits follow it, and an optional last column holds a number. A split number may have a plus sign too.

**What failed.** My first pattern knew only bare digits, and a second check got `"1,250,000"` through. It now asks the reader of numbers (`norIfTheCostIsSpeltOtherwise`). A third check showed that this refused a quarter of all IP addresses as sources, so four parts with points are no cost here (`aRowThatNoFractionCanHaveShiftedMayEndInAComma`).

**Cost.** A sound row of that shape is refused too, aloud: a time with no offset, a source that is a number, and a comma at its end that the header lacks.

**What stays.** Epoch milliseconds and micros with a decimal comma are not suspected, nor is a time right before the last column, as sound rows of those shapes are far more likely. If the header is padded too, the file is byte for byte a sound one.

**Test.** `FileReadingTest.theFractionOfATimeIsNoAdvertiser` failed without the fix.
