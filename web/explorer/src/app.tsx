// The frame: it settles which mesh and which verdict are shown, and shows nothing of one until it is verified.

import type { ComponentChildren } from "preact";
import { useMemo } from "preact/hooks";
import { cutoff, isLate } from "../../verifier/src/schedule.js";
import { server, useCall } from "./client.js";
import { type Mesh, type Shown, useLatest, useNow } from "./follow.js";
import { duration, isWebAddress, short } from "./format.js";
import { AuditorPage } from "./pages/auditor.js";
import { AuditorsPage } from "./pages/auditors.js";
import { Mismatch, TrustPage } from "./pages/fingerprint.js";
import { ItemsPage } from "./pages/items.js";
import { OverviewPage } from "./pages/overview.js";
import { ProviderPage } from "./pages/provider.js";
import { ProvidersPage } from "./pages/providers.js";
import { WithBulletins } from "./parts/bulletin.js";
import { Checked, Notice, Problem, Waiting } from "./parts/ui.js";
import { checkPin, type Pin } from "./pin.js";
import { link, parseNumber, type Route, useRoute } from "./route.js";

const TABS = { "": "Overview", providers: "Providers", items: "Items", auditors: "Auditors" };

export function App() {
  const route = useRoute();
  const { done, failure } = useCall("mesh");
  const mesh = done?.value;
  const pin = useMemo(() => mesh && checkPin(mesh.id, route.meshes), [mesh, route]);

  if (!isWebAddress(server))
    return (
      <Frame route={route}>
        <Notice tone="warn" title="That is not a server's address">
          “<bdi>{server}</bdi>” follows ?server= in this page's address. Give a whole URL, such as
          https://auditor.example.org/, or leave that part out.
        </Notice>
      </Frame>
    );
  if (!mesh || !pin) return <Frame route={route}>{failure ? <Problem failure={failure} /> : <Waiting />}</Frame>;
  if (pin.id !== mesh.id)
    return (
      <Frame route={route}>
        <Mismatch mesh={mesh} pin={pin} />
      </Frame>
    );
  return (
    <Frame route={route} name={mesh.name} pin={pin}>
      {pin.unsaved && (
        <Notice tone="warn" title="This browser will not store the fingerprint">
          To refuse another mesh on a later visit, <a href={link({ page: "fingerprint" })}>pin it</a> and keep the
          address.
        </Notice>
      )}
      <Following mesh={mesh} pin={pin} route={route} />
    </Frame>
  );
}

function Frame({
  route,
  name,
  pin,
  children,
}: {
  route: Route;
  name?: string;
  pin?: Pin;
  children: ComponentChildren;
}) {
  return (
    <>
      <header class="top">
        <a class="brand" href={link({ page: "" })}>
          <img src="icon.svg" alt="" width={24} height={24} />
          auditmesh <bdi>{name}</bdi>
        </a>
        <nav>
          {Object.entries(TABS).map(([page, title]) => (
            <a href={link({ page })} aria-current={page === route.page ? "page" : undefined}>
              {title}
            </a>
          ))}
        </nav>
        {pin && (
          <a class="pin" href={link({ page: "fingerprint" })} title="The genesis fingerprint">
            <code>{short(pin.id)}</code>
            <span class={`badge ${pin.confirmed ? "good" : "warn"}`}>{pin.confirmed ? "pinned" : "first seen"}</span>
          </a>
        )}
      </header>
      <main>{children}</main>
      <footer>
        Verdicts come from <bdi>{server}</bdi> and are checked in this browser.{" "}
        <a href={link({ page: "fingerprint" })}>What that means</a>
      </footer>
    </>
  );
}

function Following({ mesh, pin, route }: { mesh: Mesh; pin: Pin; route: Route }) {
  const { view, failure } = useLatest();
  if (route.page === "fingerprint") return <TrustPage mesh={mesh} pin={pin} />;
  if (route.badEpoch !== undefined)
    return (
      <Notice tone="warn" title="There is no such epoch">
        “<bdi>{route.badEpoch}</bdi>” is not an epoch's number. <a href={link({})}>Follow the latest</a>
      </Notice>
    );
  // An earlier epoch is followed from the genesis, whatever the server offers as its latest.
  if (route.epoch !== undefined) return <Past mesh={mesh} epoch={route.epoch} latest={view?.epoch} route={route} />;
  if (!view && failure?.status === 404)
    return (
      <Notice tone="warn" title="No verdict yet">
        This page will show the first as soon as it is signed.
      </Notice>
    );
  return (
    <>
      {failure && <Problem failure={failure} />}
      {!view && !failure && <Waiting />}
      {view && failure?.status === undefined && <Lateness mesh={mesh} view={view} />}
      {view && failure?.status !== undefined && (
        <Notice tone="warn" title="This may not be the latest verdict">
          The server cannot be asked for a newer one, so check your connection. The page keeps trying.
        </Notice>
      )}
      {view && (
        <WithBulletins root={view.root}>
          <Page mesh={mesh} view={view} route={route} />
        </WithBulletins>
      )}
    </>
  );
}

function Lateness({ mesh: { schedule }, view: { epoch } }: Shown) {
  const now = useNow();
  if (!isLate(schedule, epoch, now)) return null;
  return (
    <Notice tone="bad" title="The next verdict is late">
      Epoch {epoch + 1} closed {duration(now - cutoff(schedule, epoch + 1))} ago by your clock, and this server has no
      verdict for it. Either the auditors lack a quorum, or this server is behind.
    </Notice>
  );
}

function Past({ mesh, epoch, latest, route }: { mesh: Mesh; epoch: number; latest?: number; route: Route }) {
  return (
    <>
      <Notice tone="plain" title={`Held at epoch ${epoch}`}>
        {epoch > mesh.schedule.firstEpoch && <a href={link({ epoch: epoch - 1 })}>← Earlier</a>}
        {epoch < (latest ?? 0) && <a href={link({ epoch: epoch + 1 })}>Later →</a>}
        <a href={link({ epoch: undefined })}>Follow the latest{latest !== undefined && `, now ${latest}`}</a>
      </Notice>
      <Checked outcome={useCall("at", epoch)}>
        {(view) => <Page mesh={mesh} view={view} latest={latest} route={route} />}
      </Checked>
    </>
  );
}

function Page(props: Shown & { route: Route }) {
  return (
    <>
      {props.view.thin && (
        <Notice tone="bad" title="This verdict covers little">
          Under half of the providers are verified in it, as after a split between auditors. Most standings are carried
          over, and their pay waits.
        </Notice>
      )}
      <Subject {...props} />
    </>
  );
}

function Subject({ route: { page, subject, epoch }, ...shown }: Shown & { route: Route }) {
  const id = parseNumber(subject);
  if (page === "") return <OverviewPage {...shown} isLatest={epoch === undefined} />;
  if (page === "items") return <ItemsPage key={subject} {...shown} subject={subject} />;
  if (page === "providers" && !subject) return <ProvidersPage {...shown} />;
  if (page === "auditors" && !subject) return <AuditorsPage {...shown} />;
  if (id !== undefined && id < 2 ** 32) {
    if (page === "providers") return <ProviderPage key={id} {...shown} id={id} />;
    if (page === "auditors") return <AuditorPage key={id} {...shown} id={id} />;
  }
  return (
    <Notice tone="warn" title="There is no such page">
      <a href={link({ page: "" })}>Go to the overview</a>
    </Notice>
  );
}
