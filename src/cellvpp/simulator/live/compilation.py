from pathlib import Path


async def compile_kernels(log_directory: Path, report_progress) -> None:
    pass
