openapi: 3.1.0
info:
  title: auditmesh
  version: "1"
  description: |
    The HTTP API of an auditor. Operations tagged `files` are also what a static mirror serves.
    Those tagged `inspections` are a provider's daemon's, and provider-protocol.md has its other routes.

    No server is trusted. Binary formats, and how to check them, are in protocol.md. Errors are
    plain text with `Cache-Control: no-store`. Published files and proofs may be read from any
    web origin, and every GET also answers HEAD.
servers:
  - url: http://localhost:7401
tags:
  - {name: files, description: Served by auditors and by static mirrors.}
  - {name: live, description: Served by auditors only.}
  - {name: intake, description: "What the archive, providers and clients send to auditors. Apart from reports of damage and of failed downloads, it is signed or named by a hash."}
  - {name: inspections, description: "Served by a provider's daemon, to the archive."}
paths:
  /v1/genesis.json:
    get:
      tags: [files]
      operationId: getGenesis
      summary: The genesis. Compare its fingerprint with a pinned one before trusting it.
      responses:
        "200":
          description: The genesis file.
          headers: {Cache-Control: {$ref: "#/components/headers/Revalidate"}}
          content: {application/json: {schema: {type: object}}}
  /v1/latest:
    get:
      tags: [files]
      operationId: getLatest
      summary: The newest head, which is a verdict's header and certificate.
      parameters:
        - name: after
          in: query
          description: Wait up to 25 s for a head newer than this epoch, then send the newest. Mirrors answer at once.
          schema: {$ref: "#/components/schemas/Number"}
        - name: ask
          in: query
          description: A question, written as the query of a request for a proof. Its proof may come with the head.
          schema: {type: string, example: provider=7}
        - {name: If-None-Match, in: header, schema: {type: string}}
      responses:
        "200":
          description: A head of at most 4,608 bytes.
          headers:
            Auditmesh-Proof: {description: "The proof for `ask` under this head, in base64, if it has at most 2,560 bytes.", schema: {type: string}}
            Cache-Control: {$ref: "#/components/headers/Revalidate"}
            ETag: {description: The verdict's root in quotes., schema: {type: string}}
          content: {application/octet-stream: {}}
        "304": {description: The head has not changed.}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/Missing"}
        "503": {$ref: "#/components/responses/Busy"}
  /v1/bulletin:
    get:
      tags: [files]
      operationId: getBulletin
      summary: The newest bulletin, in which a quorum lists the suspended providers.
      parameters:
        - {name: Range, in: header, description: The head is within the first 1024 bytes., schema: {type: string}}
      responses:
        "200":
          description: A head, and then about two bytes for each listed provider.
          headers:
            Cache-Control: {$ref: "#/components/headers/Briefly"}
          content: {application/octet-stream: {}}
        "206": {description: The range that was asked for., content: {application/octet-stream: {}}}
        "404": {$ref: "#/components/responses/Missing"}
  /v1/route:
    get:
      tags: [live]
      operationId: getRoute
      summary: The newest head, a proof under it, and what the newest bulletin says of the holders.
      description: The query is exactly one of the parameters below.
      parameters:
        - {name: read, in: query, description: An item to read., schema: {$ref: "#/components/schemas/Hash"}}
        - {name: record, in: query, description: The key of a typed record., schema: {type: string}}
      responses:
        "200":
          description: A route, as protocol.md describes it.
          headers:
            Cache-Control: {$ref: "#/components/headers/Briefly"}
          content: {application/octet-stream: {}}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/Missing"}
        "503": {$ref: "#/components/responses/Busy"}
  /v1/suspensions:
    get:
      tags: [live]
      operationId: getSuspensions
      summary: The newest bulletin's head, and a proof of what it says about some providers.
      parameters:
        - {name: providers, in: query, required: true, description: "1 to 64 providers' numbers.", schema: {type: string, example: "7,12,40"}}
      responses:
        "200":
          description: A head and a Merkle proof.
          headers:
            Cache-Control: {$ref: "#/components/headers/Briefly"}
          content: {application/octet-stream: {}}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/Missing"}
  /v1/epochs/{epoch}/head:
    get:
      tags: [files]
      operationId: getHead
      summary: One epoch's head. That of the last epoch under each charter is kept for good.
      parameters: [{$ref: "#/components/parameters/Epoch"}]
      responses: &epochFile
        "200": {$ref: "#/components/responses/Immutable"}
        "206": {$ref: "#/components/responses/Part"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/Missing"}
        "503": {$ref: "#/components/responses/Busy"}
  /v1/epochs/{epoch}/table:
    get:
      tags: [files]
      operationId: getTable
      summary: The whole verdict.
      parameters: [{$ref: "#/components/parameters/Epoch"}, {$ref: "#/components/parameters/Range"}]
      responses: *epochFile
  /v1/epochs/{epoch}/inputs:
    get:
      tags: [files]
      operationId: getInputs
      summary: The input set that the verdict was computed from.
      parameters: [{$ref: "#/components/parameters/Epoch"}, {$ref: "#/components/parameters/Range"}]
      responses: *epochFile
  /v1/epochs/{epoch}/proof:
    get:
      tags: [live]
      operationId: getProof
      summary: The proof of one entry, or of its absence.
      description: The query is exactly one of the parameters below. An entry that is absent gets 200 and a proof too.
      parameters:
        - {$ref: "#/components/parameters/Epoch"}
        - {name: provider, in: query, description: A provider's row by ID., schema: {$ref: "#/components/schemas/ID"}}
        - {name: name, in: query, description: A provider's row by name., schema: {type: string, minLength: 1, maxLength: 128}}
        - {name: auditor, in: query, description: An auditor's row., schema: {$ref: "#/components/schemas/ID"}}
        - {name: item, in: query, description: An item's holders and their verdicts., schema: {$ref: "#/components/schemas/Hash"}}
        - {name: layout, in: query, description: An item's holders and its layouts in stripes., schema: {$ref: "#/components/schemas/Hash"}}
        - {name: location, in: query, description: The same with the first four of those stripes., schema: {$ref: "#/components/schemas/Hash"}}
        - {name: read, in: query, description: "The same as layout, with the shards that have a small item.", schema: {$ref: "#/components/schemas/Hash"}}
        - {name: stripe, in: query, description: A stripe's shards with their holders and verdicts., schema: {type: string, pattern: "^[0-9a-f]{60}$"}}
        - {name: counted-jobs, in: query, description: The jobs of a provider that this verdict counts., schema: {$ref: "#/components/schemas/ID"}}
        - {name: wrong-jobs, in: query, description: A provider's results that are confirmed wrong., schema: {$ref: "#/components/schemas/ID"}}
        - {name: totals, in: query, description: The sums over all providers., allowEmptyValue: true, schema: {type: string, maxLength: 0}}
        - {name: coverage, in: query, description: How much of the plan the verdict rests on., allowEmptyValue: true, schema: {type: string, maxLength: 0}}
        - {name: account, in: query, description: A provider's held share and its number of copies., schema: {$ref: "#/components/schemas/ID"}}
        - {name: observation, in: query, description: AUDITOR.SLOT.PROVIDER, schema: {$ref: "#/components/schemas/Position"}}
        - {name: run, in: query, description: AUDITOR.SLOT.RUN, schema: {$ref: "#/components/schemas/Position"}}
      responses:
        "200": {$ref: "#/components/responses/Immutable"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/Missing"}
        "422": {description: The answer is too large for a proof. Read the whole table.}
        "503": {$ref: "#/components/responses/Busy"}
  /v1/charters/{hash}:
    get:
      tags: [files]
      operationId: getCharter
      summary: A roster with its parameters and authorized clients.
      parameters: [{$ref: "#/components/parameters/Hash"}]
      responses: &file
        "200": {$ref: "#/components/responses/Immutable"}
        "206": {$ref: "#/components/responses/Part"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/Missing"}
  /v1/expired:
    get:
      tags: [files]
      operationId: getExpiredHeaders
      summary: The headers of the verdicts that were dropped for their age, one in base64 on each line.
      responses:
        "200": {description: The list. It only grows.}
        "404": {$ref: "#/components/responses/Missing"}
  /v1/changes/{seq}:
    get:
      tags: [files]
      operationId: getChange
      summary: One of the archive's signed changes.
      parameters: [{$ref: "#/components/parameters/Seq"}, {$ref: "#/components/parameters/Range"}]
      responses: &ofChange
        "200": {$ref: "#/components/responses/OfChange"}
        "206": {$ref: "#/components/responses/Part"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/Missing"}
  /v1/catalog/{seq}:
    get:
      tags: [files]
      operationId: getCatalogTree
      summary: The tree file of a change, from which clients of a mirror build the proofs of items.
      parameters: [{$ref: "#/components/parameters/Seq"}, {$ref: "#/components/parameters/Range"}]
      responses: *ofChange
  /v1/holdings/{seq}/{provider}:
    get:
      tags: [live]
      operationId: getHoldings
      summary: Up to 256 of a provider's placements in one version of the catalog, each with its proof.
      parameters:
        - {$ref: "#/components/parameters/Seq"}
        - {name: provider, in: path, required: true, schema: {type: integer, minimum: 0}}
        - {name: from, in: query, description: How many placements to skip., schema: {type: integer, minimum: 0, default: 0}}
      responses: *ofChange
  /v1/statements/{provider}:
    get:
      tags: [live]
      operationId: getStatement
      summary: The proof of what one provider earned in up to 128 consecutive epochs.
      parameters:
        - {name: provider, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
        - {name: from, in: query, required: true, description: The first epoch., schema: {type: integer, minimum: 0}}
        - {name: to, in: query, required: true, description: The last epoch., schema: {type: integer, minimum: 0}}
      responses:
        "200": {$ref: "#/components/responses/Immutable"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/Missing"}
        "503": {$ref: "#/components/responses/Busy"}
  /v1/keys/{key}:
    get:
      tags: [live]
      operationId: getProviderWithKey
      summary: The ID of a provider in service that has this key in the latest verdict. Only its row proves that.
      parameters:
        - {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}
      responses:
        "200": {description: "The ID in four big-endian bytes, or no bytes if there is no such provider."}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/Missing"}
        "503": {$ref: "#/components/responses/Busy"}
  /v1/receipts/{epoch}/{slot}:
    get:
      tags: [live]
      operationId: getReceipt
      summary: A quorum's acknowledgements of this auditor's own batch.
      parameters:
        - {$ref: "#/components/parameters/Epoch"}
        - {name: slot, in: path, required: true, schema: {type: integer, minimum: 0, maximum: 15}}
      responses: *file
  /v1/kept/{seq}:
    get:
      tags: [intake]
      operationId: getKeptChange
      summary: The root of a change that the auditor holds, and has no reason to give up for a rival.
      parameters:
        - {name: seq, in: path, required: true, schema: {type: integer, minimum: 1}}
      responses:
        "200": {description: "The root in hex, and a line break.", content: {text/plain: {schema: {type: string}}}}
        "404": {description: "It lacks the change, is moving to a rival, or is about to set the change aside."}
  /v1/changes:
    post:
      tags: [intake]
      operationId: submitChange
      summary: Give the auditor the archive's next change. Sending one again is harmless.
      requestBody: {$ref: "#/components/requestBodies/Binary"}
      responses:
        "204": {description: The change is stored.}
        "400": {$ref: "#/components/responses/Malformed"}
        "409": {description: "Earlier changes are missing, or the auditor holds another chain."}
        "422": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Busy"}
  /v1/jobs:
    post:
      tags: [intake]
      operationId: submitJobRecord
      summary: Hand over a job's countersigned record, to be carried into the input set of its epoch.
      parameters:
        - name: rank
          in: query
          description: This auditor's place among those that the client tells. Rank 0 carries the record, and the others do if it has not.
          schema: {type: integer, minimum: 0, maximum: 15, default: 0}
        - name: signature
          in: query
          required: true
          description: >-
            The client's signature, in hex, on Sum("job witness", what it signed in the record ‖ this auditor's ID uint ‖ rank uint).
          schema: {type: string}
      requestBody: {$ref: "#/components/requestBodies/Binary"}
      responses:
        "202": {description: "The record is accepted, and the auditor lacks its module, which the client should now upload."}
        "204": {description: "The record is accepted, and the auditor has its module."}
        "400": {$ref: "#/components/responses/Malformed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Refused"}
        "429": {description: "This auditor has no room left in the record's epoch. Ask another, or countersign for a later epoch."}
        "503": {description: "This auditor cannot take the record now, as when no verdict here has fixed the charter of its due epoch. Ask another."}
  /v1/jobs/repeat:
    post:
      tags: [intake]
      operationId: repeatJobRecord
      summary: Hand over a job's record that its due epoch's verdict did not count. The job and the epoch fix which three auditors take it.
      parameters:
        - {name: epoch, in: query, required: true, description: The epoch that is to count it., schema: {type: integer}}
      requestBody: {$ref: "#/components/requestBodies/Binary"}
      responses:
        "204": {description: "The auditor will carry it in that epoch, if it has spare room and does not stop first."}
        "400": {$ref: "#/components/responses/Malformed"}
        "409": {description: A verdict has counted the job.}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Refused"}
        "429": {description: This auditor holds too many such records.}
        "503": {description: "This auditor lacks the due epoch's verdict, or the one that fixes that epoch's charter."}
  /v1/jobs/dispute:
    post:
      tags: [intake]
      operationId: disputeJobResult
      summary: Ask for a re-run of a job whose result its client has found wrong. The body is its record. The job and the epoch fix which seven auditors take it.
      parameters:
        - {name: epoch, in: query, required: true, description: One of the two epochs after the latest verdict., schema: {type: integer}}
        - {name: signature, in: query, required: true, description: "The client's signature on the dispute, in hex.", schema: {type: string}}
      requestBody: {$ref: "#/components/requestBodies/Binary"}
      responses:
        "204": {description: "The auditor will re-run it, if that can still convict its provider and the auditor does not stop first."}
        "400": {$ref: "#/components/responses/Malformed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Refused"}
        "429": {description: "The client has sent this auditor 64 disputes in this epoch, or two that proved unfounded."}
        "503": {description: "This auditor runs no jobs, or lacks the verdict that fixes that epoch's charter."}
  /v1/admissions:
    post:
      tags: [intake]
      operationId: submitAdmission
      summary: Hand over a provider's signed list of lost copies, for the running epoch or the next. The body is one admission.
      requestBody: {$ref: "#/components/requestBodies/Binary"}
      responses:
        "204": {description: "The admission will be carried, unless the auditor stops first."}
        "400": {$ref: "#/components/responses/Malformed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Refused"}
        "429": {description: This auditor's share of the epoch is used up. Ask another.}
        "503": {$ref: "#/components/responses/Busy"}
  /v1/damage:
    post:
      tags: [intake]
      operationId: reportDamage
      summary: Say that a copy is missing or wrong, so that the auditor reads it. The body is one claim of kind 0.
      requestBody: {$ref: "#/components/requestBodies/Binary"}
      responses:
        "204": {description: The report waits for the auditor's spare reads. The network with the most waiting may lose its oldest.}
        "400": {$ref: "#/components/responses/Malformed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {description: Too many reports from this sender are waiting. Ask another.}
  /v1/complaints:
    post:
      tags: [intake]
      operationId: reportFailedDownload
      summary: Say that a provider has failed a download, so that the archive may test it sooner. The body is the version 1, the count 1 and the provider, each a uint.
      requestBody: {$ref: "#/components/requestBodies/Binary"}
      responses:
        "204": {description: "It is listed for ten minutes, or until its network sends another or 64 other networks do."}
        "400": {$ref: "#/components/responses/Malformed"}
        "413": {$ref: "#/components/responses/TooLarge"}
    get:
      tags: [intake]
      operationId: listFailedDownloads
      summary: The providers that readers have lately reported here. Nothing proves a report.
      responses:
        "200": {description: "The version 1, a count of up to 64, and so many providers, each a uint."}
  /v1/certificate:
    post:
      tags: [intake]
      operationId: showCertificate
      summary: The certificate of a verdict that this auditor may lack.
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "202": {description: The auditor will check it. A false one has no effect.}
        "400": {$ref: "#/components/responses/Malformed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Busy"}
  /v1/revocations:
    post:
      tags: [intake]
      operationId: revokeKeys
      summary: Revoke working keys of the archive.
      description: Each revocation is signed by the root key; see keys.md. The auditor passes them on to its peers.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              items:
                type: object
                required: [key, signature]
                properties:
                  key: {type: string}
                  signature: {type: string}
      responses:
        "204": {description: They are stored.}
        "400": {$ref: "#/components/responses/Malformed"}
        "403": {description: One is not signed by the root key. The others are stored.}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Busy"}
  /v1/word:
    post:
      tags: [intake]
      operationId: giveWord
      summary: The archive's word that no verdict follows this auditor's last.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [final_epoch, nonce, clock_unix_ms, signature]
              properties:
                final_epoch: {type: integer}
                nonce: {$ref: "#/components/schemas/Hash"}
                clock_unix_ms: {type: integer}
                marked: {type: boolean, description: Whether it holds for a restored or emptied folder too.}
                signature: {type: string, description: "Ed25519, in hex."}
      responses:
        "204": {description: The auditor has taken the word.}
        "400": {$ref: "#/components/responses/Malformed"}
        "403": {description: The archive's newest key has not signed it.}
        "409": {description: "It is for another start, verdict or time, or the auditor knows of a later verdict."}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Busy"}
  /v1/modules/{hash}:
    parameters: [{$ref: "#/components/parameters/Hash"}]
    get:
      tags: [live]
      operationId: getModule
      summary: A job's module, manifest or part. With a client's permit, the auditor first fetches one that it lacks.
      parameters: [{name: permit, in: query, schema: {type: string}}]
      responses: *file
    post:
      tags: [intake]
      operationId: offerModule
      summary: Offer a module, manifest or part for a job that has yet to run.
      parameters:
        - {name: permit, in: query, required: true, description: "The client's permit for this hash, as sandbox.md defines it.", schema: {type: string}}
        - {name: local, in: query, description: Do not ask other auditors for it., schema: {type: string}}
      responses:
        "202": {description: "The auditor lacks it, and takes an upload."}
        "204": {description: The auditor has it.}
        "400": {$ref: "#/components/responses/Malformed"}
        "403": {description: "The permit has expired, is for another hash, or is not an authorized client's."}
    put:
      tags: [intake]
      operationId: putModule
      summary: Upload the module that an accepted record or offer names.
      requestBody: {$ref: "#/components/requestBodies/Binary"}
      responses:
        "204": {description: The module is stored.}
        "400": {$ref: "#/components/responses/Malformed"}
        "403": {description: No record or offer names this module.}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Busy"}
        "507": {description: The auditor's disk has no room for it.}
  /v1/job-inputs/v1/{kind}/{prefix}/{hash}:
    parameters:
      - {name: kind, in: path, required: true, schema: {type: string, enum: [items, trees]}}
      - {name: prefix, in: path, required: true, description: The first two digits of the item's ID., schema: {type: string}}
      - {$ref: "#/components/parameters/Hash"}
    get:
      tags: [live]
      operationId: getJobInput
      summary: The input of a job that this auditor has lately re-run, or its tree file, laid out as on a stock provider.
      responses: *file
  /v1/status:
    get:
      tags: [live]
      operationId: getStatus
      summary: The auditor's own account of itself. Nothing in it is signed.
      responses:
        "200":
          description: The status. It has further counters that may change between releases.
          content:
            application/json:
              schema:
                type: object
                properties:
                  mesh: {type: string}
                  genesis: {$ref: "#/components/schemas/Hash"}
                  name: {type: string}
                  keys: {type: array, items: {type: string}, description: The signing keys that the auditor holds.}
                  newest_rules: {type: integer, description: The newest version of the scoring rules that the auditor knows. Releases up to rules 3 leave it out.}
                  ready: {type: boolean}
                  thin: {type: boolean, description: Whether the final epoch's verdict verifies under half of the providers.}
                  fetching_history: {type: boolean}
                  final_epoch: {type: integer}
                  shown_epoch: {type: integer, description: "A later epoch that it knows to be final, if any."}
                  waits_for_word: {type: boolean, description: Whether it signs nothing until running peers or the archive vouch for it.}
                  nonce: {$ref: "#/components/schemas/Hash"}
                  vouches: {type: boolean, description: Whether it can vouch for its peers.}
                  marked: {type: boolean, description: "Whether its folder was restored or empty, so that it may have forgotten what it signed."}
                  root: {$ref: "#/components/schemas/Hash"}
                  auditors: {type: integer}
                  quorum: {type: integer}
                  connected: {type: integer}
                  phase: {type: string}
                  late_ns: {type: integer, description: "The time since the next verdict's cutoff, or 0."}
                  why: {type: string, description: What the next verdict waits for.}
                  imported_change: {type: integer}
                  adopted_change: {type: integer}
                  revocations: {type: array, items: {type: object}, description: 'Those that count, as posted to /v1/revocations.'}
                  problems: {type: [array, "null"], items: {type: string}}
  /v1/seen:
    get:
      tags: [live]
      operationId: getSeen
      summary: The caller's IP address, by X-Forwarded-For if there is that header. A daemon checks its own with it.
      responses:
        "200":
          description: The address, on one line.
          content: {text/plain: {schema: {type: string}}}
  /healthz:
    get:
      tags: [live]
      operationId: getHealth
      summary: Whether the process is alive.
      responses:
        "200": {description: It is.}
  /readyz:
    get:
      tags: [live]
      operationId: getReadiness
      summary: Whether the auditor has recovered, and serves clients.
      responses:
        "200": {description: It has.}
        "503": {$ref: "#/components/responses/Busy"}
  /v1/inspections:
    servers: [{url: "http://localhost:7512", description: A provider's daemon.}]
    post:
      tags: [inspections]
      operationId: postInspection
      summary: A signed order to pause an item, to hash a range, to download one from another provider, or to show a warning. Repeating it is safe.
      requestBody: {$ref: "#/components/requestBodies/Binary"}
      responses:
        "200":
          description: The 32 bytes of a keyed hash's root, or a witness's report in JSON.
          content: {application/octet-stream: {}}
        "202": {description: The daemon is working on it. Post it again.}
        "204": {description: "The item is paused, or the warning is shown."}
        "400": {description: The body is no order that can be posted.}
        "403": {description: "No key that may inspect has signed it for this daemon, or its time is wrong."}
        "409": {description: It was carried out earlier.}
        "410": {description: The copy to hash is absent or damaged.}
        "429": {description: The daemon is at one of its caps.}
        "503": {description: "The daemon's store is unavailable, or it does not know the present charter."}
        "504": {description: The store did not give the bytes in time.}
  /v1/limits:
    servers: [{url: "http://localhost:7512", description: A provider's daemon.}]
    get:
      tags: [inspections]
      operationId: getLimits
      summary: The limits that the daemon's operator has put on downloads. Zero means none.
      responses:
        "200":
          description: The limits.
          content:
            application/json:
              schema:
                type: object
                properties:
                  monthly_downloads: {type: integer, description: Bytes in a calendar month.}
                  used: {type: integer, description: Bytes sent as downloads in this month.}
                  download_rate: {type: integer, description: Bytes a second.}
                  unscrubbed: {type: boolean, description: The daemon never reads its store whole. Left out if false.}
components:
  schemas:
    Number: {type: integer, minimum: 0}
    ID: {type: integer, minimum: 0, maximum: 4294967295}
    Hash: {type: string, pattern: "^[0-9a-f]{64}$"}
    Position: {type: string, pattern: '^[0-9]+\.[0-9]+\.[0-9]+$'}
  parameters:
    Epoch: {name: epoch, in: path, required: true, schema: {$ref: "#/components/schemas/Number"}}
    Seq: {name: seq, in: path, required: true, schema: {type: integer, minimum: 1}}
    Hash: {name: hash, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}
    Range: {name: Range, in: header, schema: {type: string}, example: bytes=0-32767}
  headers:
    Revalidate: {schema: {type: string, const: no-cache}}
    Briefly: {schema: {type: string, const: "public, max-age=0, s-maxage=1"}}
    ForGood: {schema: {type: string, const: "public, max-age=31536000, immutable"}}
  requestBodies:
    Binary: {required: true, content: {application/octet-stream: {}}}
  responses:
    Immutable:
      description: Bytes that may be cached for good.
      headers: {Cache-Control: {$ref: "#/components/headers/ForGood"}}
      content: {application/octet-stream: {}}
    OfChange:
      description: Bytes that may be cached for good once a verdict has adopted their change. Until then a rival may take its number.
      headers: {Cache-Control: {schema: {type: string, enum: [no-cache, "public, max-age=31536000, immutable"]}}}
      content: {application/octet-stream: {}}
    Part:
      description: The range that was asked for.
      headers: {Content-Range: {schema: {type: string}}}
      content: {application/octet-stream: {}}
    Malformed: {description: The request is malformed., content: {text/plain: {}}}
    Missing: {description: This server does not have it. That proves nothing; ask another., content: {text/plain: {}}}
    TooLarge: {description: The body is over the limit., content: {text/plain: {}}}
    Refused: {description: The body is invalid or not authorized. The text says why., content: {text/plain: {}}}
    Busy:
      description: The auditor is recovering or overloaded. Ask another.
      headers: {Retry-After: {schema: {type: integer}}}
      content: {text/plain: {}}
