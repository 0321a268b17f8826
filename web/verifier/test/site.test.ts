import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { isMissing, Site, Unavailable } from "../src/index.js";
import { siteFile } from "./vectors.js";

/** Reads from a server that sends a piece every 5 s of mock time, and ends after 100 s. */
async function readPieces(t: TestContext, size: number): Promise<unknown> {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let body!: ReadableStreamDefaultController<Uint8Array>;
  let isOver = false;
  const site = new Site("http://mirror.invalid", {
    fetch(_, init) {
      init?.signal?.addEventListener("abort", () => {
        isOver = true;
        body.error(new Error("aborted"));
      });
      return Promise.resolve(
        new Response(new ReadableStream<Uint8Array>({ start: (controller) => (body = controller) })),
      );
    },
  });
  const result = site.proof(1, "totals=").then(
    (bytes) => bytes.length,
    (error: unknown) => error,
  );
  const send = (last: boolean) => isOver || (last ? body.close() : body.enqueue(new Uint8Array(size)));
  for (let piece = 0; piece < 20; piece++) {
    send(false);
    await setImmediate();
    t.mock.timers.tick(5000);
  }
  send(true);
  return result;
}

test("a server that drips is given up", async (t) => assert.ok((await readPieces(t, 1)) instanceof Unavailable));

test("a slow server is waited for", async (t) => assert.equal(await readPieces(t, 16_384), 20 * 16_384));

test("a web page in place of a file is no answer, but a file of that type is", async () => {
  const answering = (body: string) =>
    new Site("http://mirror.invalid", {
      fetch: () => Promise.resolve(new Response(body, { headers: { "Content-Type": "text/html; charset=utf-8" } })),
    });
  await assert.rejects(answering("\n<!doctype html>Sign in").latest(), Unavailable);
  assert.equal(await answering("{}").genesis(), "{}");
});

test("a page in place of a file means that there is none, unless the latest verdict is a page too", async () => {
  for (const isUp of [true, false]) {
    const site = new Site("http://mirror.invalid", {
      fetch: (url) =>
        Promise.resolve(
          isUp && (url as URL).pathname === "/v1/latest"
            ? new Response(siteFile("v1/epochs/2/head").slice())
            : new Response("<!doctype html>", { headers: { "Content-Type": "text/html" } }),
        ),
    });
    await assert.rejects(site.head(1), (error) => error instanceof Unavailable && isMissing(error) === isUp);
  }
});

test("a front page that comes as the first range of a file is no answer", async () => {
  const page = () => new Response("<!doctype html>", { status: 206, headers: { "Content-Type": "text/html" } });
  const site = new Site("http://mirror.invalid", { fetch: () => Promise.resolve(page()) });
  await assert.rejects(site.file("v1/epochs/1/table")(0, 8), Unavailable);
});

test("a notice that passes does not mean that a file is missing", async () => {
  let notices = 1;
  const site = new Site("http://mirror.invalid", {
    fetch: (url) =>
      Promise.resolve(
        (url as URL).pathname !== "/v1/latest" && notices-- > 0
          ? new Response("<!doctype html>Busy", { headers: { "Content-Type": "text/html" } })
          : new Response(siteFile("v1/epochs/2/head").slice()),
      ),
  });
  assert.deepEqual(await site.head(2), siteFile("v1/epochs/2/head"));
});
