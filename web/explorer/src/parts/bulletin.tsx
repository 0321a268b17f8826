// Who is suspended now, by the newest bulletin.

import { type ComponentChildren, createContext } from "preact";
import { useContext, useEffect, useState } from "preact/hooks";
import { type Bulletin, isStale } from "../../../verifier/src/bulletin.js";
import { call, type Outcome, useCall } from "../client.js";
import { useNow } from "../follow.js";
import { count, plural, time } from "../format.js";
import { link } from "../route.js";
import { Badge, Card, Problem, Table } from "./ui.js";

const POLL_MS = 3000;
const MOST_SHOWN = 12;

const News = createContext<Outcome<Bulletin>>({});

/** Keeps the newest bulletin for the pages inside it. A failure does not displace the last one. */
export function WithBulletins({ root, children }: { root: string; children: ComponentChildren }) {
  const [news, setNews] = useState<Outcome<Bulletin>>({});
  useEffect(() => {
    let wanted = true;
    async function poll() {
      const { done, failure } = await call("bulletin", root);
      if (!wanted) return;
      setNews((last) => ({ done: done ?? last.done, failure }));
      setTimeout(() => wanted && void poll(), POLL_MS);
    }
    void poll();
    return () => (wanted = false);
  }, [root]);
  return <News.Provider value={news}>{children}</News.Provider>;
}

/** The newest bulletin, unless it is stale. */
export function useFreshBulletin(): Bulletin | undefined {
  const bulletin = useContext(News).done?.value;
  const now = useNow();
  return bulletin && !isStale(bulletin, now) ? bulletin : undefined;
}

/** A badge, if a fresh bulletin lists the provider. */
export function Suspension({ id }: { id: number }) {
  const reason = useFreshBulletin()?.entries.get(id);
  return reason ? <Badge status={reason} /> : null;
}

/** The providers that a fresh bulletin suspends, with the epoch that it builds on. */
export function useSuspended(): { epoch: number; providers: number[] } | undefined {
  const bulletin = useFreshBulletin();
  if (!bulletin) return undefined;
  const providers = [...bulletin.entries].filter(([, reason]) => reason !== "answering").map(([id]) => id);
  return { epoch: bulletin.epoch, providers };
}

/** `failed` counts the providers that the verdict has failed, which a bulletin does not list as down. */
export function BulletinCard({ root, failed }: { root: string; failed: number }) {
  const { done, failure } = useContext(News);
  if (!done && !failure) return null;
  return (
    <Card title="Suspended now" note={done && `by the bulletin of ${time(done.value.millis)}`}>
      {failure?.refused && <Problem failure={failure} />}
      {done ? (
        <Entries root={root} bulletin={done.value} />
      ) : (
        <p>This server gives no bulletin. Clients that get none route by the verdict alone.</p>
      )}
      {failed > 0 && (
        <p>
          The verdict itself has failed {plural(failed, "provider")}, which may still be down. A failed provider needs
          no suspension.
        </p>
      )}
    </Card>
  );
}

function Entries({ root, bulletin }: { root: string; bulletin: Bulletin }) {
  const now = useNow();
  if (isStale(bulletin, now))
    return <p>By your clock this bulletin is stale, so clients route by the verdict alone.</p>;
  const suspended = [...bulletin.entries].filter(([, reason]) => reason !== "answering");
  if (suspended.length === 0) return <p>No provider that passed in the verdict has been suspended since.</p>;
  return (
    <>
      <p>
        Clients try {plural(suspended.length, "provider")} last.
        {suspended.length > MOST_SHOWN && ` These are the first ${count(MOST_SHOWN)}.`}
      </p>
      <Table
        columns={["Provider", "Reason"]}
        rows={suspended
          .slice(0, MOST_SHOWN)
          .map(([id, reason]) => [<Name key={id} root={root} id={id} />, <Badge status={reason} />])}
      />
    </>
  );
}

function Name({ root, id }: { root: string; id: number }) {
  return (
    <a href={link({ page: "providers", subject: String(id) })}>
      <bdi>{useCall("provider", root, id).done?.value?.name ?? `ID ${id}`}</bdi>
    </a>
  );
}
