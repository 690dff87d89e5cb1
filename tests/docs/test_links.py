import re
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
PAGE_DIRECTORIES = (".", "benchmarks", "docs", "journal", "journal/bugs")


def read_prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def is_valid_link(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def test_relative_links_resolve():
    links = [
        (page, link)
        for directory in PAGE_DIRECTORIES
        for page in (REPOSITORY / directory).glob("*.md")
        for link in re.findall(r"\]\(([^:)\s]+)\)", read_prose(page))
    ]
    assert links
    assert [(page.name, link) for page, link in links if not is_valid_link(page, link)] == []
