import os

from privmm.coordinator.child import run_child
from privmm.coordinator.shard.process import Shard
from privmm.field.compilation import compile_kernels

os.nice(5)  # Shards fill every core, and must not delay etcd or the scheduler.
compile_kernels()
run_child(lambda config, index, main_socket: Shard(config, index).run(main_socket))
