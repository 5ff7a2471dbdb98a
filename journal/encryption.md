# Encryption at rest

## The problem

`grep` found scene files on the disk of a peer that had never mounted anything, and revoking that peer changed nothing. `test/encryption` repeats
that scan before the switch: content is in `blocks`, `archive`, `cache` and `unsaved`, and names are in `blocks`, `cache` and the log.

## Decisions

Only the chosen options were built. The others were rejected on the reasons given, without measurements.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The layer | Below the hash, in each store, through one `Cipher` | A wrapper of `vfs.FS`: the direct readers reopen the descriptor and would read ciphertext, the spool and the local copies do not use it, and a segment's zero padding would scan as damage. Keys for each show: every peer decodes roots |
| The cipher | AES-256-CTR. Slices are read at any offset, and BLAKE3 already detects damage | GCM changes lengths and needs whole records. XTS of `x/crypto` encrypts one AES block for each call |
| The nonce | A key for each file from a random salt, and the record's hash as a tweak | The hash alone: cached slices share a name, and the spool has no hash. A segment's number and offset: they repeat after a rollback or clone. The salt alone: the fragment store writes over a failed write |
| Where the salt is | In the file's name, with a check value of the key | A file header: one bad sector would cost a whole segment, where now it costs one block. With names, a directory listing also gives the progress and proves the key before any store opens, and an earlier release refuses the name |
| Record headers | Plaintext | Recovery and index files stay as they are. A hash confirms a guess of a whole block |
| The wrapped key | Bound to the peer's name | Unbound, any enrolled machine could unwrap the key of a revoked one's disk. Bound to its public key, as at first, it [lost data](#an-independent-test) |
| The conversion | The stores' own compaction, which is already crash-safe | A converter of its own. Marking all segments at once, as a purge does, would hold back index files and the compactions that release space for hours, so one is marked in each round |
| The disk cache | Emptied | Its entries have only 8 bytes of the hash, and it refills |
| The spool | Old files go when their conflicts are listed, and count as unconverted until then | Rewriting one races with its removal by a purge |
| The log | Text attributes are encrypted in the components that know names | Dropping paths leaves nothing to diagnose with. Encrypting only `path` misses the errors that quote one |

A member reads the caller's revocation from the ring before it unwraps, for at most 2 s. Its own list is up to 2 s old, and is empty just after `init --backup`, while a waiting peer
retries every few seconds. A lone member still answers from its list, so one that has missed a revocation unwraps for that peer. That is the price of needing no majority.

The setting travels in both directions of a check-in. Otherwise a ring that is restored from a backup of before the switch would let new peers write plaintext.

A systemd service does not possess the keys of its user keyring, and so could neither set the permissions of a key that it adds there nor read it again. The key is therefore created in the
thread's keyring, given permissions for its user only, and linked. `TestKeyringWorksInAPrivateSession` joins such a session; systemd itself was not run.

The format level rises to 6 by itself, as every level does, also in a cluster that does not opt in. Nothing else on its disks changes. Its members read one more record every 2 s.

## Cost

Two local clusters of 3 members and 5 peers ran side by side, one encrypted, on a 32-core Xeon with a load average of 55 to 85 from other work. Each `pumalo bench` workload ran 8 times on each, in alternating
order. The table has the median and the range of the runs' medians.

| Workload | Plaintext | Encrypted | Ratio |
|---|---|---|---|
| Save of 4 KiB, `saves --threads 4`, ms | 3.5 (2.6-3.9) | 3.3 (2.6-4.0) | 0.94 |
| Cold shot of 300 files, `shot-load`, ms | 153 (125-190) | 156 (140-188) | 1.02 |
| Warm shot, which runs no cipher, ms | 65 (61-73) | 69 (59-84) | 1.06 |
| A save during those loads, ms | 9.4 (7.7-11.4) | 9.3 (7.1-10.5) | 0.98 |
| CPU time of all peers in `shot-load`, s | 15.8 (14.9-16.2) | 15.6 (15.4-16.7) | 0.99 |
| Write of 256 MiB, `large-file`, ms | 559 (488-904) | 605 (534-926) | 1.08 |
| Cold read of it, ms | 212 (185-357) | 251 (169-299) | 1.18 |
| CPU time of all peers for both, s | 4.05 (3.7-4.1) | 4.29 (4.2-4.7) | 1.06 |
| The write again, 9 runs, ms | 579 (396-663) | 566 (450-731) | 0.98 |
| The read again, ms | 208 (143-221) | 200 (141-263) | 0.96 |
| The CPU time again, s | 3.96 (3.5-4.3) | 4.37 (4.1-4.8) | 1.10 |

The warm row shows that the noise is about 6%. One CPU profile of all peers for each workload puts the cipher at 0.6% of `saves`, 2.7% of `shot-load` and 10% of `large-file`.

Encrypting a local copy outside its upload's lock gained nothing (write 0.98, read 0.96 and CPU time 1.08 of plaintext, in 9 runs), and was dropped.

Five earlier pairs, each on new clusters and always in the same order, had cold loads 12-26% slower with encryption. The profile has only 0.05 s of decryption in that whole run, and the alternating runs did not repeat it. Its cause was not found.

Four pairs on a separate virtual machine could not resolve 5% either, because its host starved half of the runs. The other four had cold loads of 263 and 182 ms in plaintext and 211 and 219 ms encrypted,
and saves of 3.4 and 3.3 ms against 4.2 and 3.8 ms.

**What stands in the way** of 5% of the CPU time for large files: Go's AES-256-CTR runs at 4.5 GB/s on a core (`BenchmarkDecrypt`, 256 KiB; 2.5 GB/s for 4 KiB), or 0.24 CPU-s for each GiB. A byte that is saved and read once passes it about seven times: the
local copy, three holders' writes, one holder's read for the other two, the read for the reader, and the reader's cache. That is 1.7 CPU-s beside 16 for each GiB. The standard library does not use VAES.

Four peers each converted about 0.8 GiB in under 13 s.

## An independent test

An independent tester (a model) reviewed the code, and ran clusters of 3 to 7 peers as an administrator would.

**A readmitted peer lost its disk at the next reboot.** The manual readmits a revoked peer by deleting its credentials and joining again, and promises that its blocks
count again. The wrapped key was bound to the deleted `node.key`. The key was still in the keyring, so the peer became ready and accepted new blocks. After the next reboot no member could unwrap it.
A revocation of three holders by mistake, or a reinstallation that keeps the data disks, would have lost data that a plaintext cluster keeps, and not until a power cut showed it.

| Option | Result |
|---|---|
| Keep the binding, and refuse the keyring's key at once | The loss is visible earlier, and still permanent |
| Wrap the keyring's key again for the new `node.key` | Helps only before a reboot, and a revoked machine has usually been off |
| Bind the key to the peer's name. Chosen | Readmission works as without encryption. A revoked disk can be unlocked with a valid join token, which opens the whole tree anyway; the difference is what was purged or collected since |

A peer under another name or in another cluster had the same delayed loss. The key file now names its owner, and any other owner must ask a member, which refuses at once.

**`status` said 99% while a third of the peers had not begun**, and 0% with six of seven done. It summed bytes, which a peer without a key does not report. It now takes the mean of the peers' shares.

The rest held. Each row is one run on real processes, unless it says otherwise.

| Test | Result |
|---|---|
| `test/robustness -encrypt`, for 4 minutes of all faults and 100 s of reboots, kills, full disks and clock steps | 310,860 and 205,012 calls, without a violation. A recovery from full disks took about 60 s, as it does without encryption |
| A scan of all files and logs of 7 peers, after imports, publishes, conflicts, quotas, locks, tasks, a pinned mount, a backup, a purge, reloads, and errors without a ring majority | No content and no name |
| An ordinary user, in a shell and in a task: the key file, the keyring, `decrypt-log`, `ring backup`, heap profiles | All refused |
| The switch during a purge, a drain and an open upload of 100 MB | All finish, and the upload is right |
| A file system with 1 MiB free | The conversion of 160 MiB finishes, with the ballast's space |
| A file system with no free byte | The peer cannot write its key file, and `status` says so. After a restart it waits, and goes on once there is space |
| A revocation while one of three members is paused | The peer gets no key, also once that member resumes |
| A revocation that a stopped member has missed, which then starts alone | **The revoked peer gets its key**, as documented |
| A ring backup of d022bbe, restored after the switch and a revocation, beside rebooted peers | The data is readable, the setting and the revocation return, and the revoked peer gets no key. That member had kept its credentials, which list the revocation |
| A peer without storage whose certificate has expired | It says so, and reads its disk again after `pumalo join` |
| A peer without a ring, under a mock of systemd's notification socket | `READY=1` after 60 s |
| The keyring after `test/encryption` and both fault runs | None of their keys remains |

A damaged key file costs that peer's whole disk, which the other copies replace. Real reboots, real power loss, systemd and a peer of an ordinary user were not tested.
