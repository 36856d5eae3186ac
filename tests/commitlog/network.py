"""The real replica logic on simulated disks, behind simulated links, on a virtual clock."""

import asyncio
import collections
import errno
import functools
import random
from unittest import mock

from splittune.commitlog import StoreSet
from splittune.errors import StoreUnavailableError
from splittune.objects.interface import Listing, is_intact
from splittune.replica.member import Member

PREFIX = "runs/a/"
REQUEST_TIMEOUT_SECONDS = 1.0


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    """Advances its clock instead of waiting."""

    def __init__(self):
        super().__init__()
        self._virtual_time = 0.0
        self._selector.select = self._advance_time

    def _advance_time(self, timeout):
        assert timeout is not None, "deadlock"
        self._virtual_time += timeout
        return []

    def time(self):
        return self._virtual_time


def run_on_virtual_clock(coroutine, seed=0):
    generator = random.Random(seed)
    with (
        mock.patch("secrets.token_hex", lambda count: generator.randbytes(count).hex()),
        mock.patch("splittune.replica.member.TAIL_NAME_COUNT", 64),
        asyncio.Runner(loop_factory=VirtualTimeLoop) as runner,
    ):
        return runner.run(asyncio.wait_for(coroutine, 3600))


def on_virtual_clock(function):
    """Turn a coroutine function into a test."""

    @functools.wraps(function)
    def run_test(*arguments, **keywords):
        return run_on_virtual_clock(function(*arguments, **keywords))

    return run_test


class Disk:
    """The part of `MemberDisk` that `Member` uses."""

    def __init__(self):
        self.files = {}
        self.is_full = False
        self.objects = self

    def __contains__(self, name):
        return name in self.files

    def write_object(self, name, sealed):
        if self.is_full:
            raise OSError(errno.ENOSPC, "full")
        self.files[name] = sealed

    def has_intact_object(self, name):
        return name in self.files and is_intact(name, self.files[name])

    def read_intact_object(self, name):
        if name in self.files and not self.has_intact_object(name):
            raise OSError(errno.EIO, "damaged")
        return self.files.get(name)

    def list_names(self, prefix, start_after, limit):
        return sorted(name for name in self.files if name > start_after and name.startswith(prefix))[:limit]

    def list_highest_names(self, prefix, count):
        return self.list_names(prefix, "", None)[-count:]

    def delete_objects(self, names, required_name=""):
        for name in names:
            self.files.pop(name, None)

    def sync_names(self, names):
        pass


class InlineMember(Member):
    async def run_in_thread(self, function, *arguments):
        return function(*arguments)


def run_inline(coroutine):
    """Return the result of a coroutine that never suspends."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return stop.value
    raise AssertionError("the coroutine was suspended")


class Replica:
    def __init__(self, network):
        self.network = network
        self.disk = Disk()
        self.is_up = True
        self.restart()

    def restart(self):
        self.member = InlineMember(self.disk)

    def erase(self):
        self.disk.files = {}
        self.restart()

    def damage_object(self, name):
        self.disk.files[name] = bytes(len(self.disk.files[name]))

    @property
    def is_confirmed(self):
        return self.member.is_confirmed(PREFIX + "log/")

    def put_object(self, name, sealed):
        run_inline(self.member.put_object(name, sealed))
        self.network.receivers[name].add(self)

    def get_object(self, name):
        # A bucket, unlike a replica, returns a damaged object.
        if self.network.generator.random() < 0.5:
            return self.disk.files.get(name)
        return run_inline(self.member.get_object(name))

    def list_objects(self, prefix, start_after=""):
        listing = run_inline(self.member.list_page(prefix, start_after)).listing
        # A single store stands for a bucket.
        return Listing(listing.names) if len(self.network.replicas) == 1 else listing

    def delete_objects(self, names, required_name=""):
        self.network.on_deletion(names)
        run_inline(self.member.delete_objects(names, required_name))

    def confirm_boot(self, prefix, boot_id):
        run_inline(self.member.confirm_boot(prefix, boot_id))


class Link:
    """An `ObjectStore`. A request may take effect after its caller has timed out or was cancelled."""

    def __init__(self, replica):
        self.replica = replica
        self.is_cut = False
        self.resume_time = 0.0
        self.request_counts = collections.Counter()
        self.listed_name_count = 0
        self.before_request = None
        """An optional coroutine function that gets the operation and its first argument."""
        self.before_reply = None

    async def _send_request(self, operation, *arguments):
        loop, network = asyncio.get_running_loop(), self.replica.network
        self.request_counts[operation] += 1
        if self.before_request:
            await self.before_request(operation, arguments[0])
        reply = loop.create_future()

        def send_reply(result):
            if not reply.done():
                reply.set_result(result)

        def execute_request():
            result = StoreUnavailableError("unreachable")
            if self.replica.is_up and not self.is_cut:
                try:
                    result = getattr(self.replica, operation)(*arguments)
                except OSError as error:
                    result = StoreUnavailableError(str(error))
            loop.call_later(network.draw_delay(), send_reply, result)

        loop.call_later(max(self.resume_time - loop.time(), 0) + network.draw_delay(), execute_request)
        timer = loop.call_later(REQUEST_TIMEOUT_SECONDS, send_reply, StoreUnavailableError("timeout"))
        result = await reply
        timer.cancel()
        if self.before_reply:
            await self.before_reply(operation, arguments[0])
        if isinstance(result, StoreUnavailableError):
            raise result
        return result

    async def put_object(self, name, sealed):
        await self._send_request("put_object", name, sealed)

    async def get_object(self, name):
        return await self._send_request("get_object", name)

    async def list_objects(self, prefix, start_after=""):
        listing = await self._send_request("list_objects", prefix, start_after)
        self.listed_name_count += len(listing.names)
        return listing

    async def delete_objects(self, names, required_name=""):
        await self._send_request("delete_objects", names, required_name)

    async def confirm_boot(self, prefix, boot_id):
        await self._send_request("confirm_boot", prefix, boot_id)

    async def close(self):
        pass


class Network:
    def __init__(self, replica_count, generator=None, round_trip_seconds=0.01):
        self.generator = generator or random.Random(0)
        self.replicas = [Replica(self) for _ in range(replica_count)]
        self.round_trip_seconds = round_trip_seconds
        self.long_delay_probability = 0.0
        self.receivers = collections.defaultdict(set)
        """The replicas that have ever stored each object."""
        self.on_deletion = lambda names: None

    def connect(self):
        return StoreSet([Link(replica) for replica in self.replicas], PREFIX)

    def draw_delay(self):
        if self.generator.random() < self.long_delay_probability:
            return self.generator.expovariate(3)
        return self.round_trip_seconds * self.generator.uniform(0.45, 0.55)

    def has_reached_majority(self, name):
        return 2 * len(self.receivers[name]) > len(self.replicas)

    def repair_object(self, name, replica):
        """Copy an intact object from a peer, as `splittune.replica.repair` does."""
        peers = [peer for peer in self.replicas if peer.disk.has_intact_object(name)]
        if peers and not replica.disk.is_full:
            replica.put_object(name, peers[0].disk.files[name])

    def list_names(self, prefix=""):
        names = {name for replica in self.replicas for name in replica.disk.files}
        return sorted(name for name in names if name.startswith(PREFIX + prefix))

    def list_full_packs(self):
        return [name for name in self.list_names("packs/") if not name.endswith(".partial")]


def get_links(stores):
    return [member.store for member in stores.members]
