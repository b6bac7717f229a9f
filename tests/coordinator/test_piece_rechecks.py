from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from privmm.coordinator.shard.blocks import BlockRunner
from privmm.errors import ClusterUnavailableError


async def test_piece_recheck_whose_masks_were_deleted_fails_the_plan_and_raises_nothing():
    verifiers = Mock(build_full_verifier=AsyncMock(side_effect=ClusterUnavailableError("no intact copy")))
    report_failure, segment = Mock(), Mock()
    runner = BlockRunner(Mock(), Mock(), verifiers, Mock(), "", Mock(), report_failure)
    assert await runner._examine_failed_check(Mock(), [[segment], [segment]]) is False
    segment.operand.gate.retire.assert_called()
    assert "end-to-end check" in str(report_failure.call_args.args[1])


@pytest.mark.parametrize("block_error", [0, 1])
async def test_a_forged_result_is_not_taken_for_a_product_beyond_its_declared_bound(block_error):
    verifier = Mock(**{"compute_block_errors.return_value": np.array([block_error])})
    verifiers, report_failure = Mock(build_full_verifier=AsyncMock(return_value=verifier)), Mock()
    runner = BlockRunner(Mock(), Mock(), verifiers, Mock(), "", Mock(), report_failure)
    cell = Mock(**{"run.is_bound_declared": True, "list_direct_pieces.return_value": {}})
    assert await runner._examine_failed_check(cell, [[Mock()], [Mock()]]) == (not block_error)
    assert report_failure.called == bool(block_error)
