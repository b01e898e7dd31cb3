"""Answers each datagram of a multicast group with a repeat, an altered copy and a foreign datagram.

Usage: disturb_group.py GROUP_IP PORT INTERFACE. tests/test_multicast.py runs it in a network namespace of its own.
"""

import ipaddress
import random
import socket
import struct
import sys


def main() -> None:
    group, port, interface = ipaddress.ip_address(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
    family = socket.AF_INET6 if group.version == 6 else socket.AF_INET
    receiver, sender = (socket.socket(family, socket.SOCK_DGRAM) for _ in range(2))
    receiver.bind(("", port))
    sender.bind(("", 0))
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, interface.encode())
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    index = struct.pack("I", socket.if_nametoindex(interface))
    if group.version == 6:
        receiver.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_JOIN_GROUP, group.packed + index)
    elif group.is_multicast:
        receiver.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, group.packed + bytes(4) + index)
    generator = random.Random(1)
    while True:
        datagram, source = receiver.recvfrom(2000)
        if source[1] == sender.getsockname()[1]:
            continue
        # This one has the number of a symbol that is still to come.
        altered = struct.pack(">Q", struct.unpack_from(">Q", datagram)[0] + 20) + datagram[8:]
        for content in [datagram, altered, generator.randbytes(generator.randrange(1400))]:
            sender.sendto(content, (str(group), port))
        print(len(datagram), flush=True)


if __name__ == "__main__":
    main()
