"""A fleet at its provisioner's limit can still replace its machines."""

from privmm.deploy.controller.state import Launch
from privmm.deploy.provisioner import create_token, revoke_key
from tests.cluster.support import start_cluster
from tests.deploy.test_controller_state import start_world
from tests.deploy.test_provisioner import connect_profile, enroll_provisioner, join_machine


def test_counted_name_gets_a_token_after_a_reinstatement(run_cli):
    with start_cluster(3, 1) as cluster, connect_profile(enroll_provisioner(run_cli, cluster, 2)) as client:
        operator, liar = cluster.connect(), cluster.workers[0].name
        operator.list_workers()
        for name in ("honest", liar):
            join_machine(create_token(client, name, 600), name)
        operator.exclude_worker(liar)
        revoke_key(client, liar)
        join_machine(create_token(client, "spare", 600), "spare")
        operator.reinstate_worker(liar)
        join_machine(create_token(client, "honest", 600), "honest")


def test_machine_returns_soon_if_the_limit_refuses_every_spare_name():
    world = start_world(300)
    counted_names, decide_actions = set(world.machines), world.state.decide_actions

    def refuse_spare_names(view, now):
        actions = decide_actions(view, now)
        for action in [item for item in actions if item.name not in counted_names]:
            world.state.finish_action(action, "not_run", now)
            actions.remove(action)
        return actions

    world.state.decide_actions = refuse_spare_names
    world.get_behavior = lambda action: (1, not isinstance(action, Launch), not isinstance(action, Launch))
    del world.machines["w-7"]
    world.advance(20)
    world.get_behavior = lambda action: (1, True, True)
    world.advance(120)
    assert len(world.usable_names) == 300
