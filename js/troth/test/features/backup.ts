// The one backup of a run, which is brought up to date again and again.

import { join } from "node:path";
import { troth } from "../../../testing/troth.js";
import { asText } from "./clients.js";
import type { Cluster } from "./cluster.js";
import type { Comparison } from "./comparison.js";
import { CHANGED_LINES, type Traffic } from "./traffic.js";

export class Backup {
  readonly folder: string;

  constructor(
    private readonly cluster: Cluster,
    private readonly comparison: Comparison,
    private readonly traffic: Traffic,
  ) {
    this.folder = join(cluster.dir, "backup");
  }

  /** Takes or updates the backup, which must then hold every write that was confirmed before. */
  async update() {
    const { cluster, comparison, traffic } = this;
    comparison.log.push("the backup is brought up to date");
    const confirmed = Math.max(...traffic.confirmed.map(({ height }) => Number(height)));
    await troth("backup", "take", this.folder, ...cluster.networkOption);
    await troth("backup", "check", this.folder, ...cluster.networkOption);
    const query = ["--format", "json", "-c", CHANGED_LINES];
    const { height, rows } = JSON.parse(await troth("disk", "read", this.folder, ...cluster.networkOption, ...query));
    comparison.compare(`the backup at height ${height} has the write at ${confirmed}`, height >= confirmed, true);
    comparison.compare(`the lines of the backup at height ${height}`, asText(rows), await traffic.changedAt(height));
  }
}
