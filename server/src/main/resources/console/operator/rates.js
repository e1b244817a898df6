// @ts-check

/** Each counter's rise per second between two readings of the cluster's health. */
export class Rates {
  #before;
  #seconds;

  /**
   * @param {Api.Health | undefined} before
   * @param {Api.Health} after
   */
  constructor(before, after) {
    this.#before = before;
    this.after = after;
    this.#seconds = before ? (Date.parse(after.measured_at) - Date.parse(before.measured_at)) / 1000 : 0;
  }

  /**
   * Null where there is no telling: a reading is missing, or the counter began again with a restart.
   * @param {(health: Api.Health) => number | null | undefined} counter
   */
  of(counter) {
    const [from, to] = [this.#before && counter(this.#before), counter(this.after)];
    return from == null || to == null || to < from || this.#seconds <= 0 ? null : (to - from) / this.#seconds;
  }

  /**
   * @param {string} shard
   * @param {(figures: Api.ClickFigures) => number} counter
   */
  ofClickShard(shard, counter) {
    return this.of((health) => {
      const figures = health.click_shards.find((other) => other.shard === shard)?.figures;
      return figures && counter(figures);
    });
  }

  /**
   * Null unless every shard's rate is known.
   * @param {(figures: Api.ClickFigures) => number} counter
   */
  ofAllClickShards(counter) {
    const rates = this.after.click_shards.map(({ shard }) => this.ofClickShard(shard, counter));
    return rates.every((rate) => rate !== null) ? rates.reduce((total, rate) => total + rate, 0) : null;
  }
}
