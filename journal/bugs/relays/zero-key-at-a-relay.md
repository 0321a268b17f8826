# A relay admitted a login with no key

A fuzz test of the tunnel's handshake had the login `{}` as a seed, and the relay admitted it. That login has a key and a signature of zeros.
Both are points of small order, and under ZIP 215 such a signature verifies for every message.

The catalog lists a key of zeros for each provider that has none, such as a stock server, and the relay took every listed key for a provider's.
So, by the code, one such provider let any stranger keep a tunnel with a listed provider's rights.

| option | result |
|---|---|
| refuse small-order keys in `SignKey.Verify` | It changes which signatures the released formats accept. |
| leave the zero key out of the relay's list | The handshake would still report a key as proved that anyone can sign for. |
| refuse small-order keys in the handshake | The first fix. Three other checks had the same mistake. |
| refuse them in one new function, `SignKey.Authenticates` | chosen |

The three were a relayed daemon's signed answer, the proof of a key in a dial-back, and signed requests. A unit test showed each accepting zeros.
No harm was shown on a running mesh: for example, the reception and the service also leave the zero key out of their lists.

`Verify` stays as it is, because a charter may list any key for a client or the archive, and old verdicts must recompute.
Admissions and job records count in verdicts too. They keep their own test, which refuses the zero key.
