# A test of corrupt slices panicked in one run of 128, which made CI refuse a submission

- **Status:** fixed
- **Rank:** 3
- **Found by:** CI
- **Test:** `TestHolderQuarantinesTheBlockOfACorruptSlice` in internal/replication

The test wrote a file of one random block, and looked for the holders of the hash of those bytes. A file's block is stored without its trailing zeros. So if the last random byte was zero, in one of 256 blocks, no peer had that hash. The product was right.

The test's random blocks now never end in a zero, nor start with the prefix that is escaped. `TestReadersServeTheirSlicesToACrowd` made the same assumption, and then checked its last bound on no peer.
