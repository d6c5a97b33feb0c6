import type { Record } from "./generated/twinstore/v1/record_pb.js";

const maxRoundCount = 1024;
const maxTotalSize = 32 << 20;

/** A round of the transaction helper. */
export interface Round {
  /** The N of its transaction id, "<id>.<N>". */
  number: number;
  records: Record[];
}

/** Returns the characters and bytes of the round's keys and values. */
function computeSize({ records }: Round): number {
  const getValueSize = ({ value }: Record) =>
    value?.kind.case === "text" || value?.kind.case === "data" ? value.kind.value.length : 0;
  return records.reduce((size, record) => size + record.key.length + getValueSize(record), 0);
}

/**
 * The latest round that was sent under each recent transaction id. A rerun builds its mutations from that round's
 * records, so an unchanged transaction repeats its request even after it has committed.
 */
export class RoundCache {
  /** Oldest first. */
  private readonly rounds = new Map<string, Round>();
  private totalSize = 0;

  addRound(transactionId: string, round: Round): void {
    this.removeRound(transactionId);
    this.rounds.set(transactionId, round);
    this.totalSize += computeSize(round);
    for (const oldestId of this.rounds.keys()) {
      if (this.rounds.size <= maxRoundCount && this.totalSize <= maxTotalSize) break;
      this.removeRound(oldestId);
    }
  }

  findRound(transactionId: string, keys: string[]): Round | undefined {
    const round = this.rounds.get(transactionId);
    const hasKeys = round?.records.length === keys.length && round.records.every(({ key }, index) => key === keys[index]);
    return hasKeys ? round : undefined;
  }

  private removeRound(transactionId: string): void {
    const round = this.rounds.get(transactionId);
    if (round) this.totalSize -= computeSize(round);
    this.rounds.delete(transactionId);
  }
}
