"""Times each view of the console in Chromium, from navigation to the first frame with data.

Start `cellvpp up --data-dir DIR`, then run `python -m benchmarks.api_page_load DIR`. Every load has
an empty browser cache. The feeder and the cell are the grid's largest.
"""

import shutil
from pathlib import Path

import numpy as np
import typer
from playwright.sync_api import sync_playwright

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.runtime.credentials import read_client_config

WAIT_FOR_DATA_JS = """async () => {
    const waitForFrame = () => new Promise(requestAnimationFrame);
    while (!document.querySelector("main td")) {
        if (performance.now() > 30000) throw new Error("the view has no data after 30 s");
        await waitForFrame();
    }
    await waitForFrame();
    return performance.now();
}"""


def list_routes(data_directory):
    layout = ClusterDirectory(data_directory).load_index().layout
    feeder, cell = np.diff(layout.cell_start).argmax(), np.diff(layout.home_start).argmax()
    home = layout.home_start[cell]
    resources = [f"feeders/{feeder}", f"cells/{cell}", f"homes/{home}"]
    return ["", "network", *resources, "dispatches", "cluster"]


def time_page_load(browser, config, route):
    with browser.new_context(viewport={"width": 1440, "height": 900}) as context:
        context.add_init_script(f"sessionStorage.setItem('token', {config.token!r})")
        page = context.new_page()
        page.goto(f"{config.urls[0]}/#/{route}", wait_until="commit")
        return page.evaluate(WAIT_FOR_DATA_JS)


def main(data_directory: Path, round_count: int = 10):
    config = read_client_config(data_directory)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        for route in list_routes(data_directory):
            durations_ms = [time_page_load(browser, config, route) for _ in range(round_count)]
            print(
                f"/{route:16} p50 {np.median(durations_ms):4.0f}  max {max(durations_ms):4.0f} ms"
            )


if __name__ == "__main__":
    typer.run(main)
