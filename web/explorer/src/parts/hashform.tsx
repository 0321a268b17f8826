import { useState } from "preact/hooks";
import { parseHash } from "../format.js";

/** Asks for a hash, and passes on `undefined` for a malformed one. */
export function HashForm({
  label,
  action,
  initial = "",
  onSubmit,
}: {
  label: string;
  action: string;
  initial?: string;
  onSubmit: (hash?: string) => void;
}) {
  const [text, setText] = useState(initial);
  const [malformed, setMalformed] = useState(initial !== "" && !parseHash(initial));
  function submit(event: Event) {
    event.preventDefault();
    const hash = parseHash(text);
    setMalformed(!hash);
    onSubmit(hash);
  }
  return (
    <form class="controls" onSubmit={submit}>
      <input
        class="hash"
        type="text"
        aria-label={label}
        placeholder={label}
        spellcheck={false}
        autocomplete="off"
        aria-invalid={malformed}
        value={text}
        onInput={(event) => setText(event.currentTarget.value)}
      />
      <button class="primary">{action}</button>
      {malformed && <p role="alert">That is not 64 hex digits.</p>}
    </form>
  );
}
