"""Random episodes of overlapping faults."""

import contextlib
import functools
import itertools
import time
from collections.abc import Callable, Iterator

from benchmarks.promises.store_faults.damage import DAMAGE_KINDS
from benchmarks.promises.store_faults.deployment import Server
from benchmarks.promises.store_faults.faults import FaultInjector

Fault = Callable[[], contextlib.AbstractContextManager[None]]

FAULT_SECONDS = (0.0, 0.3, 1.0, 2.0, 3.0, 4.0, 7.0)
"""The longest exceeds the timeout of a request, and the lease of a shard."""
MAX_START_SECONDS = 3.0
LEADER_FAULT_NAMES = ("kill_servers", "pause_servers", "isolate_servers")
MAX_TAKEOVER_SECONDS = 8.0


def measure_failover(injector: FaultInjector, fault_name: str) -> float:
    """Fail only the leader, perhaps during a repair. Return the longest gap between two new receipts."""
    deployment = injector.deployment
    deployment.wait_for_rounds()
    start_time = time.time()
    deployment.wait_for_commits()
    with getattr(injector, fault_name)(deployment.find_leader()):
        deployment.wait_for_commits()
    times = sorted(
        event["time"] for event in deployment.events if event.get("is_new") and event["time"] > start_time
    )
    return max(later - earlier for earlier, later in itertools.pairwise(times))


def run_random_episode(injector: FaultInjector) -> None:
    """Overlap two to five faults, each of other servers. Most episodes include the leader."""
    deployment, random_source = injector.deployment, injector.random
    leader = deployment.find_leader()
    followers = [server for server in deployment.aggregators if server is not leader]
    targets: list[Server] = [*deployment.stores, *followers, deployment.clients[0]]
    targets = random_source.sample(targets, random_source.randint(1, min(4, len(targets))))
    if len(targets) == 1 or random_source.random() < 0.7:
        targets.append(leader)
    actions: list[tuple[float, Callable[[], object]]] = []
    with contextlib.ExitStack() as episode:
        for target in targets:
            stack = episode.enter_context(contextlib.ExitStack())
            start_seconds = random_source.uniform(0, MAX_START_SECONDS) * (target is not leader)
            fault = _draw_fault(injector, target)
            actions.append((start_seconds, functools.partial(stack.enter_context, fault())))
            actions.append((start_seconds + random_source.choice(FAULT_SECONDS), stack.close))
        start_time = time.monotonic()
        for seconds, action in sorted(actions, key=lambda item: item[0]):
            time.sleep(max(start_time + seconds - time.monotonic(), 0))
            action()


def run_takeover_episode(injector: FaultInjector) -> None:
    """Inject faults within milliseconds of a new claim, while the old leader returns."""
    deployment, random_source = injector.deployment, injector.random
    leader = deployment.find_leader()
    targets = [*deployment.stores, *(server for server in deployment.aggregators if server is not leader)]
    faults = [_draw_fault(injector, target) for target in random_source.sample(targets, 2)]
    delay_seconds, fault_seconds = random_source.uniform(0, 0.02), random_source.choice(FAULT_SECONDS[:4])
    with contextlib.ExitStack() as stack:
        with getattr(injector, random_source.choice(LEADER_FAULT_NAMES))(leader):
            wait_for_claim(injector)
            time.sleep(delay_seconds)
            for fault in faults:
                stack.enter_context(fault())
        time.sleep(fault_seconds)


def wait_for_claim(injector: FaultInjector) -> None:
    """Return once a disk shows a new claim. A service has no disk, so it gets a random delay."""
    deployment = injector.deployment
    if not deployment.disks:
        time.sleep(injector.random.uniform(0.5, 2.7))
        return
    log_name = f"{deployment.run.ledger_access.log_id.hex()}/log"
    pattern = f"{'state/objects' if deployment.stores else 'store'}/{log_name}/*.claim"

    def find_last_claim() -> str:
        return max((path.name for disk in deployment.disks for path in disk.path.glob(pattern)), default="")

    last_claim, deadline = find_last_claim(), time.monotonic() + MAX_TAKEOVER_SECONDS
    while find_last_claim() <= last_claim and time.monotonic() < deadline:
        time.sleep(0.002)


def run_disk_episode(injector: FaultInjector) -> None:
    """Cut the power of several disks, or damage several at once, with or without a restart and a takeover."""
    deployment, random_source = injector.deployment, injector.random
    if not deployment.stores:
        with random_source.choice([injector.cut_power, injector.fill_disk])(0):
            time.sleep(random_source.choice(FAULT_SECONDS))
        return
    indices = random_source.sample(range(3), random_source.randint(2, 3))
    with contextlib.ExitStack() as stack:
        if random_source.random() < 0.7:
            aggregators = random_source.choice([[deployment.find_leader()], deployment.aggregators])
            stack.enter_context(injector.kill_servers(*aggregators))
        if stopped_indices := indices[: random_source.randint(0, 3)]:
            stack.enter_context(injector.cut_power(*stopped_indices))
        if random_source.random() < 0.7:
            injector.damage_disks({index: random_source.choice(DAMAGE_KINDS) for index in indices})


def _draw_fault(injector: FaultInjector, target: Server) -> Fault:
    deployment, random_source = injector.deployment, injector.random
    faults: list[Fault] = [functools.partial(injector.kill_servers, target)]
    faults += [
        functools.partial(injector.pause_servers, target),
        functools.partial(injector.isolate_servers, target),
    ]
    others = [server for server in deployment.servers if server is not target]
    faults.append(functools.partial(injector.cut_links, target, random_source.sample(others, 2)))
    if target not in deployment.clients:
        faults.append(functools.partial(injector.drop_replies, target))
    if deployment.disks and target in deployment.stores:
        index = deployment.stores.index(target)
        faults += [functools.partial(injector.cut_power, index), functools.partial(injector.fill_disk, index)]
        for is_running in (False, True) * 2:
            kind = random_source.choice(DAMAGE_KINDS)
            faults.append(functools.partial(_damage_disk, injector, index, kind, is_running=is_running))
    return random_source.choice(faults)


@contextlib.contextmanager
def _damage_disk(injector: FaultInjector, index: int, kind: str, *, is_running: bool) -> Iterator[None]:
    with contextlib.nullcontext() if is_running else injector.kill_servers(injector.deployment.stores[index]):
        injector.damage_disks({index: kind})
        yield
