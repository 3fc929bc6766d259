# Sessions after a restore

A model designed and built this, and another model reviewed it and checked the two proofs.

## The problems

| id | symptom | cause |
|---|---|---|
| L192 | In seed 45900, a client that was never restored could not decrypt a cell. | Late cells of three restores opened four sessions. The limit of four then dropped the session in which the peer was about to answer, with its receiving key. |
| S184 | After a restore, older backups and copies decrypted new mail again. | All of them had the prekey of the restore's request, so that the original could read the session of a trial run. |
| | After restores of both ends, a copy kept its access for one more exchange. | Each side sent in a session that the other had stopped for good. A flag detected that, and a request repaired it. |
| L183 | A trial run's receipt ended the original's access. | See the first proof. |

The first guess for L192 was a prekey that two copies had answered. A trace refuted it, but the guess named two other faults: a repeated request
stated its own round instead of its prekey's, and a request that grew by a session kept its prekey.

## The design

Each key states the round of its first use, and [one rule](../docs/protocol/end-to-end.md#the-ratchet) decides whether it is answered. It replaces
the flag, the repair, and the guess of a session's age from its first cell. A session that exceeds a limit loses only its sending keys.

| option for S184 | result |
|---|---|
| A new prekey in each request, and nothing else | A trial run's first request would already end the original's access, which 0.3.0 avoided. |
| A salt per backup, which the original keeps | A copy of the device from after that backup has the salt too. |
| Replace the shared prekey at each exchange | The original lacks that of a stale backup. |
| **A new prekey, and a second Olm message in the displaced session** | Only who could read before the request keeps access. A chunk shrinks from 3,740 to 3,600 bytes. |

Repeating the backup keys in both Olm messages would have left about 3,530 bytes, so they have a key of their own now. The review noted that a
second message after an *ordinary* request would prolong a copy's access by one reply. A request therefore states whether its sender can reply in any session.

Of 6,000 further seeds, 55277 failed: a copy from before the store's first change was not detected, because that change records the file's identity.
Its creation does now. A copy from before the store exists, and the replacement of a removed store, could repeat an answer in the same way, and count as restored.

## What cannot be fixed

**L183.** In one run, device D stops, a trial run R exchanges cells with a contact, the contact sends m, and D resumes. In another, R is a real restore,
and D is a stolen copy. R and the contact have the same inputs in both, so the cell of m is the same, and so is D. D decrypts it in both runs or in neither,
and a copy must lose access. A later bound does not help, because a trial can run for any number of exchanges.

**Forward secrecy directly after a move.** A moved store equals a copied one whose twin has saved a cell that is not committed yet, so no server can tell them
apart. The recipient must read and delete one's message, and then decrypt the other's, for any number of twins that differ only in their randomness.
That is puncturable encryption. With Olm, each key of the recipient is erased at its first use or kept. A punctured hash tree per pair would do it, but
it would be unreviewed cryptography, and a recipient that lacks the tree after its own restore would lose mail that it reads today.
