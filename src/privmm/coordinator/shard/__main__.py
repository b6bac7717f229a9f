from privmm.coordinator.child import run_child
from privmm.coordinator.shard.process import Shard
from privmm.field.compilation import compile_kernels

compile_kernels()
run_child(lambda config, index, main_socket: Shard(config, index).run(main_socket))
