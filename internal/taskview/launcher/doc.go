// Package launcher has the only program of Pumalo that runs with a capability for an ordinary user, and the peer's side
// of its handshake. The program has no runtime and no library: program_amd64.s is all of it. See journal/task-views.md.
//
// It makes these system calls, in this order. A failure of one of 2 to 7 skips to 8, and any other ends the process.
//
//  1. prctl: set no_new_privs.
//  2. capset: make CAP_SYS_ADMIN effective.
//  3. socket, connect, getsockopt: connect to the address in its image, whose listener must be the peer's process and root.
//  4. read: wait until the peer has found a Grant for this process and user.
//  5. unshare: copy the mount namespace.
//  6. getuid, getgid, sendmsg: send credentials that name the peer's process, which the kernel permits only with CAP_SYS_ADMIN.
//  7. read: wait until the peer has opened the namespace.
//  8. capset: drop every capability.
//  9. execve: execute its arguments.
//
// The invariants:
//
//   - The program mounts nothing. Before step 9 it uses no argument, variable, path or inherited descriptor, and it
//     interprets no byte that it receives.
//   - Without a Grant of the peer process that wrote the file, it stops at step 4 at the latest. So a copy has no effect
//     after a restart, in another process, for another user, or for a second time.
//   - The kernel applies a file capability only in the mount namespace of the file, which is the peer's, and not to a
//     traced process. So the message of step 6 proves a new copy of the peer's namespace, whose only process has no_new_privs.
//     The peer mounts in no other namespace, so no set-user-ID program has an effect in one that shows a view.
//   - In a user namespace that the caller has created, the capability counts only there, and step 6 cannot name the peer.
package launcher
