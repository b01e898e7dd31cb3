# The systemd unit blocked multicast over IPv6

Found by a tester, a model, on 0.5.0.

**How it showed.** Under the `RestrictAddressFamilies=` of `deploy/cairn.service`, a satellite with IPv6 links logged "serving the beam without multicast", and its group carried 0 bytes.

**Cause.** The satellite and its robots find the group's interface with `getifaddrs`, which opens a netlink socket. The unit did not allow `AF_NETLINK`.

**Fix.** The unit allows it. The node runs without privileges, so it can read the interfaces but not change them. The status still has no warning when a beam is served without multicast.

**Test.** `tests/cases/unit_blocks_ipv6_multicast.py` applies the unit's line with seccomp, as systemd does. No systemd ran.
