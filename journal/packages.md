# Debian packages, and a release that fails if it is incomplete

`scripts/package` skipped ARM64 with status 0, made nothing that installs a unit, and left the ROS package and the C++ header out.

It now checks every Rust target before the first build, and writes to the output directory only at the end. Packing is a script of its own that takes an executable, because a release build takes 45 CPU minutes:
the tests pack a small program, and install and purge it with `dpkg --root`. The executable of 0.4.0 gave a package of 12.9 MB that needs glibc 2.35.

- `dpkg-deb` with a written control file, not `cargo-deb` or debhelper: one step serves both architectures, and the glibc version comes from the executable's symbols. An unexpected shared library fails the packing.
- The package neither starts nor restarts the node, against Debian's custom. A first start needs a bundle, and an upgrade migrates the data for good, so the operator runs `--check` first.
- A purge keeps `/var/lib/cairn`, which may hold the only copy of an observation.

A real run for x86-64 built all seven files. The tutorial then ran to its map in 21 s, with an empty environment, from the unpacked Debian package and the wheel in a new virtual environment.

Not tried: a running systemd, and the ARM64 package.
