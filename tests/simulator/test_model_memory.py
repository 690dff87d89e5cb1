import asyncio
import gc
import weakref

from cellvpp.simulator import model_follower
from checks.harness.processes import run_async, wait_until
from tests.control.model_change.support import apply_change, start_cluster


@run_async
async def test_fleet_frees_the_homes_of_its_first_model_after_a_change(monkeypatch):
    monkeypatch.setattr(model_follower, "_RELEASE_DELAY_S", 0)
    cluster = start_cluster(is_watched=False)
    fleet = cluster.fleet.machine
    old_homes = weakref.ref(fleet.simulations[0].homes)
    follower = model_follower.ModelFollower(fleet, cluster.settings.store, transport=None)
    task = asyncio.create_task(follower.free_replaced_models())
    await asyncio.sleep(0)
    gc.freeze()
    try:
        apply_change(cluster, replaced_transformers=1)
        cluster.run_for(60)
        await wait_until(lambda: old_homes() is None)
    finally:
        task.cancel()
        gc.unfreeze()
