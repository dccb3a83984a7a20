# Packaging

**Problem.** gridse ran only from its build directory, and needs an etcd that its own supervisor starts.

| etcd | Verdict |
|---|---|
| Depend on `etcd-server` | Installing that package starts a second, unrelated etcd. Disabling it would break a machine that uses it |
| Download it in `postinst` | Control networks are offline |
| **Carry Debian's executable in a private directory** | The package is 12 MB, and has the version that the recovery was tested with. An etcd security fix needs a new gridse package |

The executable is installed as `lib/gridse/gridse` beside `libexec/etcd`, and `bin/gridse` is a relative link. So the one
existing lookup, through `/proc/self/exe`, serves the build tree, the package and a moved prefix.

There is one unit per machine, which runs `gridse start`, and not one per node. Per-node units would repeat `cluster.toml`'s list
of nodes in systemd, and the fault tests exercise the supervisor. `OOMPolicy=continue` is needed, because by default systemd stops the whole
unit when the kernel kills one node.

Debian's convention is to restart a service on upgrade. Configuration management would then restart every machine at once, so
the package restarts nothing. `/var/lib/gridse` is created by systemd and is not in the package, so no removal can delete it.

**Checked.** A test installs the package with `dpkg --root` into a temporary directory, verifies both units with
`systemd-analyze`, runs the demo, purges, and compares the data directory. A package built from a `file://` clone ran the demo as
`nobody`, with an empty environment, after the clone was deleted. lintian reports no error and two warnings: there is no manual
page, and Debian's etcd is not position-independent.

## Under systemd

The package was installed in a `debootstrap --variant=minbase` image under QEMU's emulator. Both units started with all
their restrictions, published estimates, and survived a restart; the standalone one also a reboot and a SIGKILL of the
supervisor. Nodes still restarted after `dpkg -i` had replaced their executable. logrotate worked.

One defect: `apt purge` left the link that enables the service, so a later installation would have started it at the next
boot. `prerm` now disables both units. An unconfigured service restarts every 2 s with exit code 2. That stays, because a
busy port has the same code.

With three emulated cores on a loaded host, one etcd member did not become a voter in 120 s. With eight it took 45 s.

## On a new Debian

In a `debootstrap --variant=minbase` chroot, `./run.sh` installed its dependencies, built in 10 minutes on five cores and hit
5 of 5 snapshots, and `scripts/package.sh` built the package. `./test.sh` passed there at f7e41c8. Its earlier attempts found
no missing dependency, but two unit tests that no longer compiled, a system test that a new route had broken, and a race in
the eviction of idle connections.

## Debian 13

`./run.sh` stopped at `libboost1.81-dev`, and the package depended on Debian 12's shared libraries.

| Option for the package | Verdict |
|---|---|
| One statically linked package | Not built. Every fix of OpenSSL would need a new gridse package |
| Carry the shared libraries privately | Not built, for the same reason |
| **One package per release, named in its version** | Each has its release's etcd: 3.4 on Debian 12 and 3.5 on 13 |

The package lists name alternatives, which `apt-get satisfy` resolves, so no script asks for the release. Three things differ:
Boost's version, `promtool` has a package of its own, and mosquitto needs libwebsockets. Boost.URL is now linked as a library. The pinned
Python packages work with 3.13, and etcd 3.5 opened the fixture that 3.4 wrote. Members of both etcd versions in one cluster were not tested.

In a `minbase` chroot of Debian 13, the package installed with `apt`, and its demo hit 11 of 11 snapshots. Within an hour of the first
passing `./test.sh` there, a new file no longer compiled: GCC 14's headers include `<algorithm>` less often. CI builds on one release
only, so build on the other before each release.

At 8c22bec, in chroots of both releases, `./run.sh` hit 10 of 10 snapshots. `./test.sh` passed every unit test and 781 system tests on each,
and failed the same 10 tests of the estimator, which was being rewritten.
