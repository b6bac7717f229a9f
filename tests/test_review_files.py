import re
from pathlib import Path

REPOSITORY = Path(__file__).parents[1]


def test_every_file_of_a_privacy_review_exists():
    page = (REPOSITORY / "docs/security.md").read_text()
    patterns = re.findall(r"`(\S+)`", page.partition("| property | files |")[2].partition("\n## ")[0])
    assert len(patterns) > 20
    assert [item for item in patterns if not any((REPOSITORY / "src/privmm").glob(item))] == []
