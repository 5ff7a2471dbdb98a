# A directory's batcher returned a purged small file by its version ID

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestOwnerKeepsNoPurgedRootThatAnOriginSends`

A workstation was paused or cut off within a rename in a contended directory, and root purged the file meanwhile. After the workstation had returned and erased,
`pumalo get --version` on another peer still printed the content. No release had this.

The origin's [prediction](../busy-directories.md) sends the roots that it has assumed, and the root of a small file contains its content. The batcher cached them after its own erasure.
It now evicts them when the operation ends. A refused operation therefore costs the next one on that file a fetch.
