"""Leaders that write to a log without a watermark, and the check of what they acknowledged."""

import asyncio
import collections
import contextlib
import itertools
import random
import threading
import time

from splittune.commitlog import LogFollower, StoreSet, create_log, read_blob, write_blob
from splittune.commitlog.format import BLOB_PREFIX
from splittune.config.store import StoreSettings
from splittune.config.store_url import REPLICAS_PREFIX, parse_replicas_url
from splittune.errors import NotLeaderError, StoreUnavailableError
from splittune.objects.opening import open_object_stores
from tests.faults.proxy import TcpProxy
from tests.polling import wait_until

PREFIX = "run/"
LIVE_BLOB_COUNT = 8


class Leader:
    """Claims the log once, and commits until it is deposed or killed."""

    def __init__(self, future, proxies):
        self.future = future
        self.proxies = proxies

    def start_partition(self, *indices):
        """Hold back its traffic with those members, by default all, as if it were paused."""
        for index in indices or range(len(self.proxies)):
            self.proxies[index].start_partition()

    def heal_partition(self):
        for proxy in self.proxies:
            proxy.heal_partition()

    def kill(self):
        if not self.future.cancel() and not self.future.cancelled():
            self.future.result()


class CommitLoad(contextlib.ExitStack):
    """Creates a log and starts its first leader. A record is its own number, and every fourth has a blob."""

    def __init__(self, url, blob_bytes=20_000, timeout_seconds=5.0):
        super().__init__()
        self.acknowledgement_times = {}
        self.leaders = []
        self._url, self._timeout_seconds = url, timeout_seconds
        self._blob = random.Random(0).randbytes(blob_bytes)
        self._record_numbers = itertools.count()
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()
        self.callback(self._stop_loop)
        self._run(self._create_log())
        self.start_leader()
        self.wait_for_commits()

    def start_leader(self, *, has_proxies=False):
        url, proxies = self._url, []
        if has_proxies:
            password, hosts = parse_replicas_url(url)
            ports = [int(host.partition(":")[2]) for host in hosts]
            proxies = [self.enter_context(contextlib.closing(TcpProxy(port))) for port in ports]
            url = f"{REPLICAS_PREFIX}{password}@{','.join(f'127.0.0.1:{proxy.port}' for proxy in proxies)}"
        self.leaders.append(Leader(asyncio.run_coroutine_threadsafe(self._lead(url), self._loop), proxies))
        return self.leaders[-1]

    def replace_leader(self, **options):
        self.kill_leaders()
        return self.start_leader(**options)

    def kill_leaders(self):
        while self.leaders:
            self.leaders.pop().kill()

    def wait_for_commits(self, commit_count=20):
        def has_commits():
            for leader in self.leaders:
                if leader.future.done():
                    leader.kill()
            return len(self.acknowledgement_times) >= expected_count

        expected_count = len(self.acknowledgement_times) + commit_count
        wait_until(has_commits)

    def count_new_commits(self, duration_seconds):
        """Wait, and return how many of the records that were submitted meanwhile were acknowledged."""
        first_number = next(self._record_numbers)
        time.sleep(duration_seconds)
        return sum(number > first_number for number in self.acknowledgement_times.copy())

    def get_longest_outage(self, start_time):
        times = [each for each in self.acknowledgement_times.copy().values() if each > start_time]
        return max(later - earlier for earlier, later in itertools.pairwise([start_time, *times]))

    def find_violations(self):
        """Let a new leader commit, and return the acknowledged records that the log has not exactly once."""
        self.replace_leader()
        self.wait_for_commits()
        self.kill_leaders()
        counts = self._run(self._count_records())
        return {number for number in self.acknowledgement_times if counts[number] != 1}

    def _run(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    def _stop_loop(self):
        async def cancel_tasks():
            while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
                for task in (await asyncio.wait(tasks, timeout=1))[1]:
                    task.cancel()

        try:
            self.kill_leaders()
        finally:
            self._run(cancel_tasks())
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    @contextlib.asynccontextmanager
    async def _open_stores(self, url, timeout_seconds=60):
        settings = StoreSettings(url=url, timeout_seconds=timeout_seconds)
        stores = StoreSet(open_object_stores(settings, create=True), PREFIX)
        try:
            yield stores
        finally:
            await stores.close()

    async def _create_log(self):
        async with self._open_stores(self._url) as stores, create_log(stores):
            pass

    async def _lead(self, url):
        async with self._open_stores(url, self._timeout_seconds) as stores:
            leader = await _retry_operation(lambda: LogFollower(stores).claim("", 1.0))
            blob_names = collections.deque(_list_blob_names(leader))
            try:
                while True:
                    number, added, removed = next(self._record_numbers), [], []
                    if number % 4 == 0:
                        with contextlib.suppress(StoreUnavailableError):
                            name = await write_blob(stores, self._blob, leader.position.index)
                            leader.check_blob(name)
                            added.append(name)
                    blob_names.extend(added)
                    if len(blob_names) > LIVE_BLOB_COUNT:
                        removed.append(blob_names.popleft())
                    leader.submit(b"%d" % number, added, removed)
                    await leader.commit()
                    self.acknowledgement_times[number] = time.monotonic()
                    await asyncio.sleep(0.005)
            except NotLeaderError:
                pass
            finally:
                await leader.close()

    async def _count_records(self):
        async with self._open_stores(self._url) as stores:
            leader = await _retry_operation(lambda: LogFollower(stores).claim("", 3600))
            await leader.close()
            for name in _list_blob_names(leader):
                assert await read_blob(stores, name) == self._blob
            entries = [records async for _, records in leader.iterate_entries()]
            return collections.Counter(map(int, itertools.chain(*entries)))


async def _retry_operation(operation):
    while True:
        with contextlib.suppress(StoreUnavailableError):
            return await operation()
        await asyncio.sleep(0.1)


def _list_blob_names(leader):
    """The live set also has the packs."""
    return sorted(name for name in leader.chain.live_blobs if name.startswith(BLOB_PREFIX))
