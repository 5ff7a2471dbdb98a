# A call that is in progress when its peer dies fails with `ECONNABORTED`, where the manual named only `ENOTCONN`

- **Status:** no fix exists
- **Rank:** 3
- **Found by:** an independent tester (a model), by reading
- **Test:** none; the kernel chooses the code. `TestMountRecoversAfterItsPeerIsKilled` in test/posix checks `ENOTCONN` for later calls

It concerns tasks and mounts alike. When the last descriptor of a FUSE connection closes, the kernel itself ends every queued request with `ECONNABORTED`. A killed peer cannot answer them first, and a
process that kept the descriptor to do so would leave the same window at its own end. The call fails either way, and the manual now names both codes.
