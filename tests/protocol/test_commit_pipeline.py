import asyncio

from splittune.protocol import commit_pipeline
from splittune.protocol.commit_pipeline import CommitPipeline


def test_commits_overlap_up_to_the_limit_once_one_was_timed(monkeypatch):
    monkeypatch.setattr(commit_pipeline, "MIN_INTERVAL_SECONDS", 0.001)
    pipeline = CommitPipeline(2)
    queued, batches, commits = [], [], []

    def start_commit():
        batches.append(queued.copy())
        queued.clear()
        commits.append(asyncio.Event())
        return commits[-1].wait(), 0.0

    async def add_work(item, expected_batch_count):
        queued.append(item)
        pipeline.announce_work()
        await asyncio.sleep(0.02)
        async with asyncio.timeout(60):
            while len(batches) < expected_batch_count:
                await asyncio.sleep(0.001)
        assert len(batches) == expected_batch_count

    async def run_scenario():
        task = asyncio.create_task(pipeline.run(lambda: queued, start_commit))
        await add_work("a", 1)
        await add_work("b", 1)
        commits[0].set()
        await add_work("c", 2)
        await add_work("d", 3)
        await add_work("e", 3)
        commits[2].set()
        await add_work("f", 4)
        task.cancel()

    asyncio.run(run_scenario())
    assert batches == [["a"], ["b", "c"], ["d"], ["e", "f"]]
