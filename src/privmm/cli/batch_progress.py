"""Progress on stderr: a bar on a terminal, and otherwise a line for each output."""

import datetime
from typing import TYPE_CHECKING, Self

from rich import console, progress

from privmm.cli.output import print_line

if TYPE_CHECKING:
    from privmm.client.batch.options import BatchProgress

_UNKNOWN_TIME = "estimating the time left"


class ProgressDisplay:
    def __init__(self) -> None:
        self._terminal = console.Console(stderr=True)
        self._bar = progress.Progress(
            progress.BarColumn(),
            progress.MofNCompleteColumn(),
            progress.TimeElapsedColumn(),
            progress.TextColumn("{task.description}", markup=False),
            console=self._terminal,
            redirect_stdout=False,
        )
        self._task_id = self._bar.add_task(_UNKNOWN_TIME)
        self.is_started = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        if self.is_started and self._terminal.is_terminal:
            self._bar.stop()

    def show_progress(self, state: "BatchProgress") -> None:
        position = state.product_count - state.missing_count + state.finished_count
        estimate = _UNKNOWN_TIME
        if state.remaining_s is not None:
            estimate = f"about {datetime.timedelta(seconds=round(state.remaining_s))} left"
        self._bar.update(self._task_id, total=state.product_count, completed=position, description=estimate)
        if not self.is_started:
            self.is_started = True
            if self._terminal.is_terminal:
                self._bar.start()
        elif not self._terminal.is_terminal:
            print_line(f"[{position}/{state.product_count}] {state.outcome}; {estimate}", is_diagnostic=True)
