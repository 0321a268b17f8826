/** Keeps the values that were used last, and one more that is held for as long as it is shown. */
export class Recent<T> {
  /** Least recently used first. */
  private readonly values = new Map<string, T>();
  private held?: string;

  constructor(private readonly size: number) {}

  get(key: string): T | undefined {
    const value = this.values.get(key);
    return value === undefined ? undefined : this.keep(key, value);
  }

  /** Returns the value that is kept under the key, which is `fresh` only if there was none. */
  keep(key: string, fresh: T): T {
    const value = this.values.get(key) ?? fresh;
    this.values.delete(key);
    this.values.set(key, value);
    for (const old of [...this.values.keys()].slice(0, -this.size)) if (old !== this.held) this.values.delete(old);
    return value;
  }

  hold(key: string): void {
    this.held = key;
  }
}
