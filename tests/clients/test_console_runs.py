"""The console runs and cancels only what its user meant, and says truly how that ended."""
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import test_console
from harness import wait_until
from harness.clients import Wire, flooding_query, http, message, new_user, silent_query, state_of, wait_for_state
from harness.tap import cluster_behind_a_tap
from playwright.sync_api import expect
from test_console import button, run, sign_in

page = test_console.page


def middle_of(element):
    box = element.bounding_box()
    return box["x"] + box["width"] / 2, box["y"] + box["height"] / 2


@pytest.fixture
def table(cluster, request):
    cluster.query(f"CREATE TABLE {(name := request.node.originalname[:50])} AS SELECT 1 AS n")
    yield name
    cluster.query(f"DROP TABLE {name}")


def test_run_obeys_the_selection_and_an_error_keeps_it(page, cluster, table):
    sign_in(page, cluster, "#/editor")
    editor = page.get_by_label("SQL")
    for first, outcome in (f"SELECT count(*) FROM {table};", "1 row"), (f"SELECT absent FROM {table};", "At line 1, column 8"):
        editor.fill(f"{first}\nDELETE FROM {table};")
        editor.evaluate("(text, end) => text.setSelectionRange(0, end)", len(first))
        with page.expect_request("**/api/sql") as request:
            button(page, "Run").click()
        expect(page.locator("main")).to_contain_text(outcome)
        assert request.value.post_data == first == editor.evaluate("text => text.value.slice(text.selectionStart, text.selectionEnd)")
    assert cluster.query(f"TABLE {table}") == [(1,)]


def test_an_error_selects_nothing_that_the_next_run_would_obey(page, cluster):
    sign_in(page, cluster)
    run(page, "SELECT 1,\n  absent")
    expect(page.locator("main")).to_contain_text("At line 2, column 3")
    assert page.get_by_label("SQL").evaluate("text => [text.selectionStart, text.selectionEnd]") == [12, 12]


def test_a_double_click_runs_once_and_cancels_nothing(page, cluster, table):
    requests = []
    page.on("request", lambda request: request.method == "POST" and requests.append(request.url.rsplit("/", 1)[1]))
    sign_in(page, cluster)
    run(page, f"INSERT INTO {table} VALUES (2)")
    expect(page.get_by_role("heading", name="INSERT 0 1")).to_be_visible()
    # The second half of a double click, after a statement that was quicker than that.
    page.mouse.down(click_count=2)
    page.mouse.up(click_count=2)
    page.get_by_label("SQL").fill(sql := silent_query())
    button(page, "Run").dblclick()
    wait_for_state(cluster, sql, "running")
    expect(button(page, "Cancel")).to_be_enabled()
    assert requests == ["login", "sql", "sql"]
    assert cluster.value(f"SELECT count(*) FROM {table}") == 2


@pytest.mark.parametrize("between, said, rows", [("", "57014Nothing was committed", 1), ("COMMIT;", "statement 2 had already committed", 2)])
def test_a_cancelled_write_says_what_it_had_committed(page, cluster, table, between, said, rows):
    sign_in(page, cluster)
    endless = f"INSERT INTO {table} {silent_query()}"
    run(page, f"INSERT INTO {table} VALUES (2); {between} {endless}")
    wait_for_state(cluster, endless, "running")
    button(page, "Cancel").click()
    expect(page.get_by_role("alert")).to_contain_text(said)
    assert cluster.value(f"SELECT count(*) FROM {table}") == rows


def test_a_cancel_that_overtakes_its_run_is_repeated(page, cluster):
    held = []
    page.route("**/api/sql", lambda route: held.append(route))
    sign_in(page, cluster)
    run(page, silent_query())
    with page.expect_response("**/cancel") as first:
        button(page, "Cancel").click()
    assert first.value.json() == {"in_flight": False}
    held[0].continue_()
    expect(page.get_by_role("alert")).to_contain_text("Nothing was committed")


def test_a_cancel_during_the_commit_says_that_it_came_too_late(page, start_cluster, seaweedfs):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    has_landed, may_answer = threading.Event(), threading.Event()

    def hold_the_answer(request):
        if request.is_root("PUT") and b"made_in_time" in request.body:
            answer = request.forward()
            has_landed.set()
            may_answer.wait(60)
            return answer

    tap.rule = hold_the_answer
    sign_in(page, cluster)
    run(page, "CREATE SCHEMA made_in_time")
    assert has_landed.wait(60)
    with page.expect_response("**/cancel") as cancel:
        button(page, "Cancel").click()
    assert cancel.value.json() == {"in_flight": True}
    may_answer.set()
    expect(page.get_by_role("alert")).to_contain_text("came too late")
    expect(page.get_by_role("heading", name="CREATE SCHEMA")).to_be_visible()
    assert ("made_in_time",) in cluster.query("SHOW SCHEMAS")


def test_a_write_whose_answer_is_lost_may_have_committed(page, cluster, table):
    page.route("**/api/sql", lambda route: (route.fetch(), route.abort()))
    sign_in(page, cluster)
    run(page, f"INSERT INTO {table} VALUES (2)")
    expect(page.get_by_role("alert")).to_contain_text("may have been committed")
    assert cluster.value(f"SELECT count(*) FROM {table}") == 2


def test_a_user_who_stops_waiting_is_told_that_the_outcome_is_not_known(page, cluster):
    page.route("**/cancel", lambda route: route.abort())
    sign_in(page, cluster)
    run(page, sql := silent_query())
    wait_for_state(cluster, sql, "running")
    button(page, "Cancel").click()
    button(page, "Stop waiting").click()
    expect(page.get_by_role("alert")).to_contain_text("may have been committed")
    wait_for_state(cluster, sql, "cancelled")


def test_the_name_of_a_run_is_its_users_own(cluster):
    owner, other = new_user(cluster, "read"), new_user(cluster, "read")

    def send(sql):
        return http(f"{cluster.http_url}/api/sql", owner, sql, {"crossdock-run": "mine"})[1]

    def cancel(login):
        return http(f"{cluster.http_url}/api/runs/mine/cancel", login, "")[1]["in_flight"]

    with ThreadPoolExecutor() as threads:
        answer = threads.submit(send, sql := silent_query())
        wait_for_state(cluster, sql, "running")
        outcomes = send("SELECT 1"), cancel(other), state_of(cluster, sql), cancel(owner)
    assert (outcomes[0]["error"]["sqlstate"], *outcomes[1:]) == ("42P07", False, "running", True)
    assert answer.result()["error"]["sqlstate"] == "57014" and not cancel(owner)


def test_a_second_click_on_cancel_hits_no_other_query(page, start_cluster):
    cluster = start_cluster(workers=1)
    with Wire(cluster) as first, Wire(cluster) as second:
        for wire, sql in zip((first, second), texts := [silent_query(), silent_query()]):
            wire.send(message(b"Q", sql))
            wait_for_state(cluster, sql, "running")
        sign_in(page, cluster)
        expect(button(page, "Cancel")).to_have_count(2)
        place = middle_of(button(page, "Cancel").first)
        button(page, "Cancel").first.click()
        expect(page.locator(".state[data-state=cancelled]").first).to_be_visible()
        page.wait_for_function("() => document.getAnimations().every(animation => animation.animationName !== 'arrive')")
        cancels = []
        page.on("request", lambda request: request.url.endswith("/cancel") and cancels.append(request.url))
        page.mouse.click(*place)
        page.mouse.move(0, 0)
        expect(page.locator(".steady tbody tr")).to_have_count(1)
        assert (cancels, [state_of(cluster, sql) for sql in texts]) == ([], ["cancelled", "running"])


def test_a_cancel_button_does_not_carry_the_focus_to_another_job(page, start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query(f"SUBMIT JOB 'one' AS CREATE TABLE one AS {silent_query()}")
    jobs = http(f"{cluster.http_url}/api/jobs", ("admin", cluster.password))[1]
    page.route("**/api/jobs", lambda route: route.fulfill(json=jobs))
    sign_in(page, cluster, "#/jobs")
    button(page, "Cancel").focus()
    page.mouse.move(0, 0)
    jobs.insert(0, jobs[0] | {"id": "another"})
    expect(button(page, "Cancel")).to_have_count(2)
    expect(button(page, "Cancel").first).not_to_be_focused()


def test_a_result_that_is_cut_short_is_recorded_as_finished(cluster):
    sql = flooding_query()
    for _ in range(2):
        answer = http(f"{cluster.http_url}/api/sql", ("admin", cluster.password), sql)[1]
        assert (len(answer["rows"]), answer["complete"]) == (1000, False)
        assert cluster.query("SELECT state FROM system.queries WHERE query_id = %s", [answer["query"]]) == [("finished",)]
        assert cluster.query("SELECT sqlstate FROM system.history WHERE query_id = %s", [answer["query"]]) == [(None,)]
    wait_until(lambda: not cluster.value("SELECT count(*) FROM system.tasks WHERE query_id = %s AND state = 'running'", [answer["query"]]),
               "its attempts to stop")


def test_every_view_has_the_cpu_time_of_attempts_that_have_not_ended(start_cluster):
    cluster = start_cluster(workers=1)

    def cpu(view):
        return cluster.value(f"SELECT sum(cpu_seconds) FROM system.{view} WHERE query_id = %s", [query])

    def attempts(state):
        return cluster.value("SELECT count(*) FROM system.tasks WHERE query_id = %s AND state = %s", [query, state])

    with Wire(cluster) as wire:
        wire.send(message(b"Q", sql := silent_query()))
        query = wait_for_state(cluster, sql, "running")
        wait_until(lambda: cpu("queries") > 1, "the query to show a second of CPU time")
        listed = http(f"{cluster.http_url}/api/queries/{query}", ("admin", cluster.password))[1]["cpu"]
        assert min(listed, cpu("stages"), cpu("tasks")) > 1 and attempts("committed") == 0
        before = cpu("queries")
        cluster.query(f"CANCEL QUERY '{query}'")
        assert wire.tags() == "T[57014]"
    wait_until(lambda: not attempts("running"), "its attempts to stop")
    assert before <= cpu("history") <= cpu("queries") == pytest.approx(cpu("tasks"), abs=0.01)
