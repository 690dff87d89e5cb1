"""A watched cluster of two shards, and the steps of a model change on it."""

from cellvpp.audit.records import Lapses, Violation
from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import StoredGrid
from cellvpp.model.compiler import load_whole_grid
from cellvpp.model.index import load_index
from cellvpp.model.proposal import Proposal, compile_proposal, update_settings
from cellvpp.model.tables.assembly import assemble_grid
from cellvpp.model.tables.tabulation import tabulate_grid
from cellvpp.protocol.model_change import ChangeOptions, ModelView
from cellvpp.protocol.requests import ApplyModel, GetModel
from cellvpp.simulator.model_edits import compile_event
from cellvpp.simulator.model_events import ApplyModelEvent
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.checkers.promises import watch_promises
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.model_player import upload_model

GRID = GridSpec(homes=120, cells=6, feeders=2)


def start_cluster(*events, is_watched=True, grid=GRID, **tables):
    scenario = Scenario(
        grid=grid, cluster=ClusterTable(separate_heads=True), events=events, **tables
    )
    cluster = VirtualCluster(
        scenario, consensus_timing=ConsensusTiming(heartbeat_s=0.2), shard_count=2
    )
    if is_watched:
        watch_promises(cluster)
    cluster.wait_until_ready()
    cluster.run_for(8)
    cluster.start_scenario()
    return cluster


def get_model(cluster):
    return cluster.send_request(GetModel(), ModelView)


def compile_change(cluster, **edits):
    store, view = cluster.settings.store, get_model(cluster)
    event, active = ApplyModelEvent(at_s=0, **edits), load_index(store, view.digest)
    return compile_event(event, active, store, seed=0, version=view.next_version)


def compile_tables(cluster, planning=None, **expressions):
    """Compile the active model with a list of Polars column expressions for each named table."""
    store = cluster.settings.store
    active = load_index(store, get_model(cluster).digest)
    tables = tabulate_grid(load_whole_grid(active, store))
    tables = tables._replace(
        **{name: getattr(tables, name).with_columns(each) for name, each in expressions.items()}
    )
    settings = update_settings(active, {"planning": planning or {}})
    proposal = Proposal(StoredGrid(assemble_grid(tables)), settings)
    return compile_proposal(active, proposal, active.gateways, store)


def start_change(cluster, index, **options):
    upload_model(cluster, index)
    request = ApplyModel(index.digest, f"change-{cluster.loop.now_s}", ChangeOptions(**options))
    return cluster.send_request(request, ModelView)


def wait_for_stage(cluster, *stages):
    for _ in range(200):
        view = get_model(cluster)
        if isinstance(view, ModelView) and view.change.stage in (*stages, "active", "aborted"):
            assert view.change.stage in stages, view
            return view.change
        cluster.run_for(0.5)
    raise AssertionError(view)


def apply_change(cluster, **edits):
    index = compile_change(cluster, **edits)
    start_change(cluster, index)
    wait_for_stage(cluster, "active")
    return index


def list_faults(cluster, record_types=(Violation, Lapses)):
    records = cluster.environment.field_records
    return [record for _, record in records if isinstance(record, record_types)]
