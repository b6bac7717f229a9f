from unittest.mock import AsyncMock, Mock

from privmm.coordinator.shard.blocks import BlockRunner
from privmm.errors import ClusterUnavailableError


async def test_piece_recheck_whose_masks_were_deleted_fails_the_plan_and_raises_nothing():
    verifiers = Mock(build_full_verifier=AsyncMock(side_effect=ClusterUnavailableError("no intact copy")))
    report_failure, segment = Mock(), Mock()
    runner = BlockRunner(Mock(), Mock(), verifiers, Mock(), "", Mock(), report_failure)
    assert await runner._examine_failed_check(Mock(), [[segment], [segment]]) is False
    segment.operand.gate.retire.assert_called()
    assert "end-to-end check" in str(report_failure.call_args.args[1])
