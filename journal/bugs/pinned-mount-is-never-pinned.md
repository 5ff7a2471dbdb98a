# A pinned mount exited 0 although its tree had just expired, and then gave `EIO` for good

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/clients/pinned_mount_survives_a_concurrent_snapshot_deletion`, `TestPinOfAnExpiredIndexIsRefused` in internal/namespace

A snapshot past retention was mounted while another workstation deleted it. 15 of 60 mounts failed later.

The pin was written in the background, and the ring's refusal was only logged.

`mount`, `export`, `restore` and `run --at` now wait for the pin while the ring has a leader, and fail if it is refused. Without a leader they continue as before, since nothing expires then either.
A mount that a restarted peer restores does not wait, since refusing it left a dead mount. `unmount` no longer needs the attributes of an expired one (`TestScenarios/disk_failures/expired_pinned_mount_can_be_unmounted`).

Cost: each waits for one commit, or up to 5 s for a leader that has just failed.
