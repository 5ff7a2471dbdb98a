# `SIGTERM` at the instant at which a reload executes the new program acts as a crash

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** none

**How it shows.** In one of four tries, `SIGTERM` shortly after `SIGHUP` ended the peer and left its keeper. Calls on the mounts then wait for up to `timeout`, and the next start resumes them. `pumalo peer unmount` ends that.

**Likely cause.** From the `exec` until the new program handles the signal, it has its default action.
