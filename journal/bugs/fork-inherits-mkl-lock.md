# A forked worker could spin forever in its first matrix product

**Found by** a model, while it measured something else: 2 of about 100 emulated runs never ended, on a machine with a load of 80 to 130.

**How it showed.** The worker used a whole core for 8 and 18 minutes. A native stack showed `sgemm`, `mkl_serv_allocate` and `mm_account_ptr_by_tid`, in a loop of `pause` and `lock cmpxchg`.
The process had one thread, so nobody could release that lock.

**Cause.** `open_task_pool` promises that a fork may follow it. Before Python 3.13, `Thread.join` returns once the interpreter's state of the thread is gone, and the native thread runs its
destructors afterwards. That MKL's destructor held the lock at the fork is an inference from the stack, and from the pool's end just before the fork. A shard likewise loads its weights in such a pool before it
forks its workers. No shard was seen to hang.

**Fix.** `ThreadPool.shutdown` waits until the kernel no longer lists each thread. `MKL_DISABLE_FAST_MM` was not tried: it makes every product allocate, and covers only that library.

**Test.** `tests/test_threads.py` gives a thread a destructor that sleeps. The hang itself is too rare to rerun: none of the later runs hung, which proves little.
