from cellvpp.cli.progress import show_progress


def test_redirected_output_gets_plain_lines(monkeypatch, capsys):
    monkeypatch.setattr("cellvpp.cli.progress.LINE_INTERVAL_S", 0)
    with show_progress("Seeds", 2) as advance:
        advance()
        assert capsys.readouterr().out == "Seeds: 50%\n"
        advance()
    assert capsys.readouterr().out == "Seeds: 100%\n"
