# The tests' browser could miss a button

**Found by** a review of the tests, made by a model. On a void click's page, one of 400 presses of "Retract" hit a table's heading. A test that does so waits a minute for a dialog, and fails.

**Cause.** The tests were wrong. The driver finds where the button is, and then presses there. A card above it loads by itself, and may move it in between. The driver reports no error.

**Fix.** `Browser.click` checks that the press reached its element. One that didn't is kept from the page, and made again within the same minute. One that did is never repeated.

**Checked.** With the card's answer held back until the mouse goes down, 20 of 20 presses were lost before, and none of 20 is now. No button was pressed twice.
