# What the archive checks before it signs and sends

> The archive signs freely, but sends only if a quorum answers and is on its chain.

## The problem

Two commands stopped verdicts and left the operator no way back. Removing two of seven auditors while two others were down left three running of five.
And a folder restored from a backup signed a rival to a change that two of four auditors held, and gave it to the other two.

## Options

| option | trouble |
|---|---|
| refuse to sign unless a quorum answers | uploads could not be listed while the mesh is down, and an offline key could never sign |
| catch up by itself when auditors are ahead | a thief's change would be taken in without a word |
| **sign freely, but send only if a quorum answers and is on this chain** | an archive that reaches only a few auditors can no longer rely on their passing a change on |

A signed change harms nobody until it is sent, and two quorums share an auditor. So a change that reached a quorum is always seen before a rival goes out. One that reached
fewer may be missed, and then the rival has a quorum, verdicts go on, and the auditors with the first set it aside. Only a header that the archive's key signed counts as
evidence of a later change, so no auditor can stop the archive by lying. The same survey refuses a roster of which no quorum answers. The auditors check both things again themselves, since `--no-submit` cannot.

## Commands that overlap

A command used to hold the folder until it ended, so a `place` of days locked out repairs. Now long work plans from one version and merges into the newest.
Writing back its own list of holders would undo other commands. Adding and releasing blindly is wrong too: two moves of different copies to one provider would make two copies
one. So a merge releases one old copy for each that is new to the newest version.
