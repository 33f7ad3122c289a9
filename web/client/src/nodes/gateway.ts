// What a proxy in front of a node needs: a login, and patience while it turns calls away.

import { Code, ConnectError } from "@connectrpc/connect";

const turningAway = new Set([429, 502, 503, 504]);

/** Bounds how long a `Retry-After` keeps the client from one node. */
const longestWaitMs = 60_000;

/** A proxy has turned a call away for now. Its node may be well. */
export class GatewayError extends Error {}

/** Reports whether a call failed at a proxy. */
export function isTurnedAway(error: unknown): boolean {
  return error instanceof GatewayError || (error instanceof Error && isTurnedAway(error.cause));
}

/** Takes the name and password out of a URL. Fetch refuses a URL that has them, and quotes it in its error. */
function splitLogin(text: string): { baseUrl: string; login?: string } {
  if (!URL.canParse(text) || !new URL(text).host) return { baseUrl: text.replace(/^(\w+:\/\/)?.*@/s, "$1") };
  const url = new URL(text);
  if (!url.username && !url.password) return { baseUrl: text };
  const toByte = (escaped: string) => String.fromCharCode(Number.parseInt(escaped.slice(1), 16));
  const login = btoa(`${url.username}:${url.password}`.replace(/%[0-9a-f]{2}/gi, toByte));
  return { baseUrl: url.origin + url.pathname, login };
}

/** A node uses the same statuses, but always with the code of its error. */
async function isFromGateway(response: Response): Promise<boolean> {
  if (!turningAway.has(response.status)) return false;
  const body: { code?: unknown } | null = await response
    .clone()
    .json()
    .catch(() => null);
  return !["unavailable", "resource_exhausted", "deadline_exceeded"].includes(String(body?.code));
}

/** The way to one node, through whatever proxy stands in front of it. */
export class Gateway {
  /** Has no name or password. */
  readonly baseUrl: string;
  readonly #login: string | undefined;
  #refusal: { error: ConnectError; untilMs: number } | undefined;

  constructor(url: string) {
    ({ baseUrl: this.baseUrl, login: this.#login } = splitLogin(url));
  }

  /** Makes a call, unless the proxy has asked for a pause. */
  async pass(init: RequestInit | undefined, call: (init: RequestInit) => Promise<Response>): Promise<Response> {
    if (this.#refusal && performance.now() < this.#refusal.untilMs) throw this.#refusal.error;
    const headers = new Headers(init?.headers);
    if (this.#login) headers.set("Authorization", `Basic ${this.#login}`);
    const response = await call({ ...init, headers });
    if (!(await isFromGateway(response))) return response;
    const cause = new GatewayError(`a proxy answered with HTTP status ${response.status}`);
    const waitMs = Math.min(1000 * Number(response.headers.get("Retry-After")) || 0, longestWaitMs);
    const error = new ConnectError(cause.message, Code.Unavailable, undefined, undefined, cause);
    this.#refusal = { error, untilMs: performance.now() + waitMs };
    throw error;
  }
}
