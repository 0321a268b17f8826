// Commands that the page advises. Each runs as printed, in a folder with the mesh's genesis.

/** The genesis comes from beside the page, as the one that the page itself trusts does. */
export function Command({ words }: { words: string }) {
  return (
    <>
      save{" "}
      <a href="../v1/genesis.json" download="genesis.json">
        genesis.json
      </a>
      , and in its folder run <code>auditmesh {words}</code>
    </>
  );
}

export const RewardsCommand = ({ id, from, to }: { id: number; from: number; to: number }) => (
  <Command words={`rewards --provider id:${id} --from ${from} --to ${to} --budget 100.00`} />
);
