// Limits the attempts in flight for one method of a node that has said that it is overloaded.

/** A refusal lowers the limit by 1, so an overloaded node refuses this many attempts for each success. */
const OVERLOAD_INCREASE = 0.1;
/** From this long after the last retry delay. */
const RECOVERY_INCREASE = 0.5;
const RECOVERY_DELAY_MS = 200;
/** The limit ends this long after the last retry delay, if no call waits. */
const LIMIT_MS = 1000;
/** Calls wait through a short overload. In a longer one, most would only fail later. */
const SHORT_OVERLOAD_MS = 1500;
const MAX_WAIT_IN_LONG_OVERLOAD_MS = 250;
const CHECK_INTERVAL_MS = 50;

export type Waker = () => void;

/** A waiting call is identified by the function that wakes it. */
export class Throttle {
  retryDelayMs = 0;
  private attemptCount = 0;
  /** A refused attempt keeps its slot until its retry delay has passed. */
  private releaseTimes: number[] = [];
  private limit = Infinity;
  private startTime = -Infinity;
  private endTime = -Infinity;
  /** With the time of arrival, oldest first. */
  private readonly waiters = new Map<Waker, number>();

  private countSlots(now: number): number {
    this.releaseTimes = this.releaseTimes.filter((time) => time > now);
    return this.attemptCount + this.releaseTimes.length;
  }

  private getFirstWaiter(): Waker | undefined {
    return this.waiters.keys().next().value;
  }

  /** Queues the call, and returns whether it may start. Either way, removeWaiter must follow. */
  pollSlot(waker: Waker, now: number): boolean {
    if (this.waiters.size === 0 && now > this.endTime) this.limit = Infinity;
    if (!this.waiters.has(waker)) this.waiters.set(waker, now);
    return this.getFirstWaiter() === waker && this.countSlots(now) + 1 <= this.limit;
  }

  getNextPollTime(now: number): number {
    return this.releaseTimes.reduce((first, time) => (time > now ? Math.min(first, time) : first), now + CHECK_INTERVAL_MS);
  }

  hasWaitedTooLong(waker: Waker, now: number): boolean {
    const isLongOverload = now > this.startTime + SHORT_OVERLOAD_MS && now < this.endTime;
    return isLongOverload && now > (this.waiters.get(waker) ?? now) + MAX_WAIT_IN_LONG_OVERLOAD_MS;
  }

  removeWaiter(waker: Waker): void {
    this.waiters.delete(waker);
    this.getFirstWaiter()?.();
  }

  recordStart(): void {
    this.attemptCount++;
  }

  recordReply(now: number, hasSucceeded: boolean): void {
    this.attemptCount--;
    const isRecovering = now >= this.endTime - LIMIT_MS + RECOVERY_DELAY_MS;
    if (hasSucceeded) this.limit += isRecovering ? RECOVERY_INCREASE : OVERLOAD_INCREASE;
    this.getFirstWaiter()?.();
  }

  recordOverload(now: number, retryDelayMs: number): void {
    if (this.limit === Infinity) this.startTime = now;
    this.limit = Math.max(Math.min(this.limit, this.countSlots(now)) - 1, 1);
    this.endTime = now + retryDelayMs + LIMIT_MS;
    this.retryDelayMs = retryDelayMs;
    this.releaseTimes.push(now + retryDelayMs);
    this.recordReply(now, false);
  }
}
