# Liars could delay the flag for a large loss by crowding its votes

A large loss began once votes had confirmed 8 losses within three verdicts. With 61 auditors and one run, a provider's rechecks decide about ten claims an epoch.
When 20 liars each filed a false claim about it, votes confirmed 2 to 4 true ones an epoch. In one simulated mesh they had 7 after three verdicts, so 72 lost copies passed for one epoch more than the documented two.

`TestLiarsCannotShieldALostDiskByFillingItsRechecks` found it when the new charter gave its mesh another ID, and so other draws. Over seeds 1 to 10 it showed in none of the meshes under rules 6, and in one under rules 7, which judged losses alike.

Lowering the threshold would have let liars make all of a provider's copies suspect for fewer real losses. From rules 7 on, open claims count too, as far as they cannot be lies:
each accuser is matched with a copy of its own, and the matches beyond `f` are added to the confirmed losses. Liars who crowd the votes fill that allowance themselves. One confirmed loss is still needed.
