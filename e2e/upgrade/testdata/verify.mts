// Verifies every verdict that a server has, whole: verify.mts SERVER GENESIS STATE
import { readFileSync } from "node:fs";
import { parseGenesis, Site, Verifier } from "../../../web/verifier/src/index.ts";
import { folderMemory } from "../../../web/verifier/src/node.ts";

const [server, genesis, state] = process.argv.slice(2);
const verifier = new Verifier(parseGenesis(readFileSync(genesis, "utf8")), new Site(server), folderMemory(state));
for (let epoch = (await verifier.latest()).epoch; epoch > 0; epoch--) {
  const verdict = await verifier.at(epoch);
  await Promise.all([verdict.providers(), verdict.auditors(), verdict.findings(), verdict.reports()]);
}
