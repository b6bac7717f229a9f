from privmm.coordinator.child import run_child
from privmm.coordinator.scheduler.process import SchedulerProcess

run_child(lambda config, _, main_socket: SchedulerProcess(config).run(main_socket))
