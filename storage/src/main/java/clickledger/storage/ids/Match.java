package clickledger.storage.ids;

import clickledger.core.clicks.ids.Decision;

/** A row that has a wanted hash. Only comparing its id tells whether it is an attempt of the wanted id. */
record Match(int row, Decision decision) {}
