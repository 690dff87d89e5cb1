from functools import partial

from cellvpp.control.host.frame_queue import FrameQueue
from cellvpp.control.host.scheduler import Scheduler


def test_busy_process_handles_only_the_newest_frame_of_each_key_by_priority():
    scheduler, frames = Scheduler(0.0), []
    queue = FrameQueue(scheduler)
    queue.submit_frame("telemetry", 0, partial(frames.append, "first"))
    assert frames == ["first"]
    scheduler.load.record_step(3.0, 3.0, None)
    for number in range(3):
        for key, priority in (("meter", 1), ("telemetry", 0)):
            queue.submit_frame(key, priority, partial(frames.append, f"{key} {number}"))
    scheduler.start_task(1, map(frames.append, ["round"]), 0)
    scheduler.finish_tasks()
    assert frames == ["first", "round", "telemetry 2", "meter 2"]
