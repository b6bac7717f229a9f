import graphlib

import grimp


def test_client_has_no_import_cycle():
    """The graph includes the imports within functions and behind TYPE_CHECKING."""
    graph = grimp.build_graph("privmm", cache_dir=None)
    modules = graph.find_descendants("privmm.client") | {"privmm.client"}
    imports = {module: graph.find_modules_directly_imported_by(module) & modules for module in modules}
    assert "privmm.client.formats.parquet" in imports["privmm.client.formats.inputs"]
    assert set(graphlib.TopologicalSorter(imports).static_order()) == modules
