"""A large batch that fails, is interrupted and is repaired, on the page, in commands and in metrics."""

import re
import unicodedata

import numpy as np
import pytest
from click.testing import CliRunner
from playwright.sync_api import expect

from privmm import LocalCluster
from privmm.cli.main import root_group
from privmm.client import serve_status_page
from privmm.client.batch.matrices import create_name
from tests.client.browser import PHONE_SIZE, find_overflow
from tests.deploy.helpers import send_request

SITES = ["東京", "Москва", "القاهرة", "दिल्ली", unicodedata.normalize("NFD", "Zürich")]
COHORTS = [f"{site} {index:02}" for site in SITES for index in range(12)]
MODELS = ["heart model", "心不全", "σήψη", *(f"model {index:02}" for index in range(17))]
VALID_COHORTS = [f"{site} 00" for site in SITES]
"""Each of the other 55 has a missing value, and fails 20 products."""
BATCH_NAME = "夜間 night"


@pytest.fixture
def cluster():
    with LocalCluster(4, 1, shards_per_coordinator=1) as started:
        yield started


def save_cohort(path, missing_row=None):
    values = np.ones((len(COHORTS), 2))
    if missing_row is not None:
        values[missing_row] = np.nan
    np.save(path, values)


def test_batch_fails_is_interrupted_and_is_repaired(cluster, page, tmp_path):
    def run_batch(**options):
        return client.run_batch(features, weights, scores, name=BATCH_NAME, **options)

    def check_counts(state, succeeded_count, failed_count, product_count):
        counts = f"{succeeded_count:,} of {product_count:,} succeeded, {failed_count:,} failed"
        expect(batch.locator(".badge")).to_have_text(state)
        expect(batch).to_contain_text(counts)
        expect(page.locator("#summary div", has_text="Failed products").locator("dd").first).to_have_text(
            f"{failed_count:,}"
        )
        expect(page.locator("#health h2")).to_have_text(
            "Healthy" if state == "succeeded" else "Needs attention"
        )
        arguments = ["batch", "status", batch_id, "-d", str(cluster.data_directory)]
        output = CliRunner().invoke(root_group, arguments).stdout
        assert f"({BATCH_NAME}): {state}" in output and re.sub(r"(?<=\d),(?=\d)", "", counts) in output
        port = cluster.coordinators[0].config.endpoint.port
        metrics = send_request(client.config.credential_directory, port, "GET", "/metrics")[1].decode()
        assert f"privmm_failed_products {failed_count}.0" in metrics
        assert f"privmm_unresolved_batches {int(state != 'succeeded')}.0" in metrics
        assert len(list(scores.glob("*.npy"))) == succeeded_count

    def interrupt_batch(progress):
        if progress.finished_count and progress.outcome.startswith("wrote"):
            raise KeyboardInterrupt

    features, weights, scores = (tmp_path / name for name in ("features", "weights", "scores"))
    features.mkdir()
    weights.mkdir()
    for index, name in enumerate(COHORTS):
        save_cohort(features / f"{name}.npy", None if name in VALID_COHORTS else index)
    for name in MODELS:
        np.save(weights / f"{name}.npy", np.ones((2, 1), np.int8))
    client = cluster.connect()
    batch, products = page.locator("#batches article", has_text=BATCH_NAME), page.locator("#products")
    rows, search = products.locator("tbody tr"), page.get_by_role("searchbox", name="Search products")
    with serve_status_page(client) as url:
        page.goto(url)
        batch_id = run_batch().batch_id
        for index in range(6):
            client.run_batch({"a": [[1]]}, {"w": [[1]]}, tmp_path / f"small-{index}")
        assert client.list_jobs() == []
        expect(page.locator("#batches")).to_contain_text("shows 1 more")
        check_counts("failed", 100, 1100, 1200)
        expect(batch.locator("li")).to_have_text(
            [re.compile(r"^1,100 failed: features: a missing valueShow all.* and 1,090 more$")]
        )
        batch.get_by_role("button", name="Show all").click()
        expect(products.locator(".pages span")).to_have_text(re.compile(r"^1.10 of 1,100$"))
        for text, match_count in (
            ("東京", 220),
            ("Москва".upper(), 220),
            ("القاهرة 03", 20),
            ("zürich 1", 40),
            ("ΣΉΨΗ", 55),
        ):
            search.fill(text)
            expect(products.get_by_role("button", name=f"Failed {match_count}", exact=True)).to_be_visible()
        search.fill("दिल्ली 02 \xd7 heart model")
        expect(rows).to_have_text(
            [re.compile(f"^failedदिल्ली 02 . heart model{batch_id}.*in row 38, column 0")]
        )
        products.get_by_role("button", name="All").click()
        search.fill("東京 00 \xd7 心不全")
        expect(rows).to_have_text([f"succeeded東京 00 \xd7 心不全{batch_id}"])
        search.fill("")
        page.set_viewport_size(PHONE_SIZE)
        expect(rows).to_have_count(10)
        assert find_overflow(page) == []

        for index, name in enumerate(COHORTS):
            if index % 12 > 1:
                (features / f"{name}.npy").unlink()
            elif name not in VALID_COHORTS:
                save_cohort(features / f"{name}.npy")
        with pytest.raises(KeyboardInterrupt):
            run_batch(progress=interrupt_batch)
        output_count = len(list(scores.glob("*.npy")))
        assert output_count > 100
        check_counts("incomplete", output_count, 0, 200)
        expect(products.locator("nav").first).to_have_text(
            f"All 206Failed 0Pending {200 - output_count}Succeeded {output_count + 6}"
        )

        assert run_batch().failures == {}
        check_counts("succeeded", 200, 0, 200)
        expect(batch.locator("li")).to_have_count(0)
        expect(page.locator("#accesses")).to_contain_text(f"deletebatch {batch_id}operator")


def test_job_of_a_batch_has_its_real_names(harness, client, page):
    key = "0" * 24
    a, b = (
        client.upload([[1]], name=create_name("batch-abc-", name, key)) for name in ("東京", "heart model")
    )
    client.submit_grid([a, b], [b])
    with serve_status_page(client) as url:
        page.goto(url)
        page.get_by_role("searchbox", name="Search jobs").fill("東京 \xd7 heart model")
        expect(page.locator("#jobs tbody tr")).to_have_text([re.compile("^waiting東京 . heart model")])
