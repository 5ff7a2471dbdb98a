# The systemd units

## Problem

The units passed `systemd-analyze verify`, but had not run under systemd.

## Trial

Three Debian 12 containers (`debootstrap`, `systemd-nspawn --boot --private-network`, joined by a bridge) each ran a ring
member and a peer from the .deb, following docs/administration.md. These worked unchanged: enrollment, an ordinary
user's access and pinned mount, restart, stop, recovery from SIGKILL, a rolling upgrade from 0.1.0's formats, a restore,
a start at boot, removal and purge.

## Shutdown order

A power-off stopped the peer together with the programs that used its mount. Two services that wrote 2 s after SIGTERM,
one ordered after `systemd-user-sessions.service` as a login is and one after `remote-fs.target`, showed it (one run each):

| The peer's unit | Writes saved |
|---|---|
| No ordering | 0 of 2 |
| `Before=remote-fs.target systemd-user-sessions.service` | 2 of 2 |

The cost is that logins wait for the peer's start. With every other node stopped, that took 0.9 s on a nearly empty store.
