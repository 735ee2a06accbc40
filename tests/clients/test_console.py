"""The console, in Chromium. With SCREENSHOTS set to a folder, the tests save what they see there.
With CONSOLE_FROM_TREE set, the browser reads the scripts and styles from their folder, so a change of those needs no build."""
import os
import random
import re
import shutil
import time
from pathlib import Path

import psycopg
import pytest
from harness import harrowgate_query, require, wait_until
from harness.clients import Wire, message, new_user, silent_query, wait_for_state
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=60_000)
SOURCES = Path(__file__).parents[2] / "crates/frontend/console"
ATTACK = "<img src=x onerror=document.title='pwned'><script>document.title='pwned'</script>"


def is_a_fault(line):
    """A request that is refused or gets no answer is none of the console's."""
    return line.type in ("error", "warning") and not re.search("Failed to (load|fetch)", line.text)


@pytest.fixture
def page():
    """Fails the test on any script error, broken policy or request to another host."""
    chromium = shutil.which("chromium") or shutil.which("google-chrome")
    require(chromium, "Chromium")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium, args=["--no-proxy-server"])
        # The tests' certificates sign themselves.
        context, faults = browser.new_context(viewport={"width": 1440, "height": 900}, ignore_https_errors=True), []
        context.on("weberror", lambda thrown: faults.append(thrown.error))
        context.on("console", lambda line: is_a_fault(line) and faults.append(line.text))
        context.on("request", lambda request: re.match(r"(blob:)?https?://127\.", request.url) or faults.append(request.url))
        if os.environ.get("CONSOLE_FROM_TREE"):
            context.route("**/console/*", lambda route: route.fulfill(path=SOURCES / route.request.url.rsplit("/", 1)[1]))
        yield context.new_page()
        browser.close()
    assert faults == []


def sign_in(page, cluster, place="", password=None, user="admin"):
    page.goto(f"{cluster.http_url}/{place}")
    page.get_by_label("User").fill(user)
    page.get_by_label("Password").fill(password or cluster.password)
    page.get_by_role("button", name="Sign in").click()


def button(page, name):
    return page.get_by_role("button", name=name, exact=True)


def run(page, sql):
    page.get_by_role("link", name="Editor").click()
    page.get_by_label("SQL").fill(sql)
    button(page, "Run").click()


def look(page, name):
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
    if folder := os.environ.get("SCREENSHOTS"):
        page.screenshot(path=f"{folder}/{name}.png", full_page=True, animations="disabled")


def test_signing_in_and_out(page, cluster):
    sign_in(page, cluster, password="wrong")
    expect(page.get_by_role("alert")).to_contain_text("password authentication failed")
    look(page, "sign-in")
    sign_in(page, cluster, "#/workers")
    expect(page.locator("tbody tr")).to_have_count(3)
    look(page, "workers")
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Password")).to_be_visible()


def test_from_a_table_to_its_rows_to_the_stages_that_read_them(page, cluster):
    sign_in(page, cluster, "#/tables")
    page.get_by_role("button", name="orders 60.0K", exact=True).click()
    expect(page.get_by_role("row", name="order_id bigint")).to_be_visible()
    look(page, "tables")
    page.get_by_role("button", name="Query it").click()
    page.get_by_label("SQL").press("Control+Enter")
    expect(page.get_by_role("heading", name="100 rows")).to_be_visible()
    look(page, "editor")
    page.get_by_role("link", name="Stages").click()
    page.locator(".stage").first.click()
    expect(page.locator(".plan")).to_contain_text("Scan public.orders")
    expect(page.locator(".plan .costliest")).to_have_count(1)


def test_what_a_policy_withholds_is_not_shown_as_zero(page, start_cluster):
    cluster = start_cluster(workers=1)
    name, password = new_user(cluster, "read")
    cluster.query("CREATE TABLE t AS SELECT generate_series(1, 5) AS n; CREATE POLICY low ON t USING (n < 3)")
    sign_in(page, cluster, "#/tables", password, name)
    expect(page.get_by_role("heading", name="public.t")).to_be_visible()
    expect(button(page, "t")).to_be_visible()
    expect(page.get_by_text("Rows", exact=True)).to_have_count(0)
    run(page, "TABLE t")
    page.get_by_role("link", name="Stages").click()
    expect(page.get_by_text("Only an administrator sees its stages")).to_be_visible()
    expect(page.get_by_text("Tasks done")).to_have_count(0)
    run(page, silent_query().replace("WHERE", "CROSS JOIN t u(m) WHERE"))
    expect(page.get_by_text("· running")).to_be_visible()


def test_the_editor_reports_errors_long_results_and_cancels(page, cluster):
    sign_in(page, cluster)
    run(page, "SELECT * FORM orders")
    expect(page.get_by_role("alert")).to_contain_text("42601")
    run(page, "SELECT * FROM generate_series(1, 100001)")
    expect(page.get_by_role("heading", name="The first 100,000 rows")).to_be_visible()
    run(page, sql := silent_query())
    wait_for_state(cluster, sql, "running")
    page.get_by_role("button", name="Cancel").click()
    wait_for_state(cluster, sql, "cancelled")


def test_watching_and_cancelling_a_query(page, cluster):
    sign_in(page, cluster)
    with Wire(cluster) as wire:
        wire.send(message(b"Q", sql := silent_query()))
        query = wait_for_state(cluster, sql, "running")
        link = page.locator(f"a[href='#/queries/{query}']")
        expect(page.get_by_role("row").filter(has=link).get_by_role("button", name="Cancel")).to_be_visible()
        look(page, "queries")
        link.click()
        expect(page.locator(".stage.live")).to_be_visible()
        page.get_by_role("button", name="Cancel query").click()
        assert wire.tags() == "T[57014]"
    expect(page.get_by_role("alert")).to_contain_text("at the request of admin")


def test_a_retry_and_its_cause_are_shown(page, start_cluster):
    cluster = start_cluster(workers=2)
    with Wire(cluster) as wire:
        wire.send(message(b"Q", sql := silent_query()))
        sign_in(page, cluster, f"#/queries/{wait_for_state(cluster, sql, 'running')}")
        wait_until(lambda: cluster.value("SELECT min(running_attempts) FROM system.workers"), "busy workers")
        cluster.workers[0].restart()
        expect(page.get_by_role("row").filter(has_text="Its worker was lost").first).to_be_visible()


def test_an_empty_cluster_says_what_to_do_and_a_lost_one_says_so(page, start_cluster):
    cluster = start_cluster(workers=0)
    sign_in(page, cluster, "#/tables")
    expect(page.locator("main")).to_contain_text("crossdock load")
    page.get_by_role("link", name="Workers").click()
    expect(page.locator("main")).to_contain_text("No worker has joined")
    expect(page.get_by_role("status")).to_be_hidden()
    cluster.coordinator.kill()
    expect(page.get_by_role("status")).to_contain_text("out of date")
    look(page, "no-coordinator")


def test_every_page_fits_a_phone(page, cluster):
    cluster.query(sql := harrowgate_query("reconciliation"))
    query = cluster.value("SELECT max(query_id) FROM system.queries WHERE strpos(%s, sql) > 0", [sql])
    page.set_viewport_size({"width": 390, "height": 800})
    sign_in(page, cluster)
    for place, last_drawn in [("queries", "Recent"), (f"queries/{query}", "SQL"), ("workers", "Workers"), ("tables", "Columns")]:
        page.goto(f"{cluster.http_url}/#/{place}")
        expect(page.get_by_role("heading", name=last_drawn)).to_be_visible()
        look(page, f"narrow-{last_drawn}")


def test_nothing_that_a_user_writes_becomes_markup(page, cluster):
    name = '"<img src=x onerror=document.title=1>"'
    cluster.query(f'CREATE TABLE {name} AS SELECT $${ATTACK}$$ AS {name}')
    with pytest.raises(psycopg.DataError):
        cluster.query(f"SELECT CAST({name} AS integer) FROM {name}")
    failed = cluster.value("SELECT query_id FROM system.queries WHERE state = 'failed' ORDER BY submitted_at DESC LIMIT 1")
    sign_in(page, cluster)
    for place in "queries", f"queries/{failed}", "tables":
        page.goto(f"{cluster.http_url}/#/{place}")
        expect(page.locator("main")).to_contain_text("<img")
        assert page.locator("main img, main script").count() == 0
    run(page, f"SELECT * FROM {name}")
    expect(page.get_by_role("cell")).to_have_text(ATTACK)
    assert page.title() == "Crossdock"
    cluster.query(f"DROP TABLE {name}")


def test_another_site_cannot_act_for_someone_who_is_signed_in(page, cluster):
    sign_in(page, cluster)
    expect(page.get_by_role("heading", name="Recent")).to_be_visible()
    form = f"""<form method=post enctype=text/plain action={cluster.http_url}/api/sql>
               <input name="CREATE USER forged --"><button>Win a prize</button></form>"""
    page.route("http://127.0.0.1:1234/", lambda route: route.fulfill(body=form, content_type="text/html"))
    page.goto("http://127.0.0.1:1234/")
    with page.expect_response(f"{cluster.http_url}/api/sql") as response:
        page.get_by_role("button").click()
    assert response.value.status in (401, 403)
    assert ("forged",) not in cluster.query("SELECT user_name FROM system.users")


def made_up_workers(generator):
    state = lambda number: {77: "silent", 301: "cut off", 480: "draining"}.get(number, "active")
    return [{"id": f"w{number}", "host": f"10.0.{number // 250}.{number % 250}", "state": state(number), "cores": 2,
             "attempts": 2, "budget_bytes": 8 << 30, "granted_bytes": 6 << 30, "joined": time.time() - 9000,
             "resident_bytes": int(generator.triangular(0.2, 0.95, 0.45) * (8 << 30))} for number in range(1, 601)]


def made_up_query(generator):
    """Three stages of four rounds on 1,200 cores. Worker 77 is lost during the second."""
    stages, start = [], 0
    for number, plan in enumerate(["Scan public.events", "Inner join", "Sort"]):
        attempts = []
        for core in range(1200):
            worker, now = core // 2 + 1, start
            for task in range(core * 4, core * 4 + 4 * (worker != 77 or number < 2)):
                began, now = now, now + generator.uniform(2, 4)
                lost = (worker, number, task % 4) == (77, 1, 3)
                attempts.append([task, 0, worker, "lost" if lost else "committed", "first", began, now, 10**6, 0, None])
                if lost:
                    attempts.append([task, 1, core + 100, "committed", "worker lost", now, now + 3, 10**6, 0, None])
        end = max(attempt[6] for attempt in attempts)
        operators = [{"depth": depth, "description": text, "estimated_rows": 10**9, "rows": 10**9, "seconds": 7000,
                      "waited_seconds": 0} for depth, text in enumerate(["Output", plan])]
        stages.append({"number": number, "inputs": [number - 1][:number], "notes": [], "operators": operators, "tasks": 4800,
                       "committed_tasks": 4800, "started": start, "ended": end, "cpu": 14000, "input_rows": 48 * 10**8,
                       "output_rows": 10 ** (9 - number), "output_bytes": 10 ** (11 - number), "spilled_bytes": 0, "attempts": attempts})
        start = end
    return {"id": "q1_1", "user": "admin", "sql": "SELECT", "state": "finished", "submitted": time.time(), "queued": 0,
            "elapsed": start, "cpu": 42000, "progress": 1, "tasks": 14400, "committed_tasks": 14400, "attempts": 14402,
            "spooled_bytes": 10**11, "spilled_bytes": 0, "result_rows": 10**7, "error": None, "stages": stages}


def test_six_hundred_workers_fit_on_a_screen(page, cluster):
    """The browser is given made-up answers, since a test cannot start so many."""
    generator = random.Random(1)
    workers, query = made_up_workers(generator), made_up_query(generator)
    page.route("**/api/workers", lambda route: route.fulfill(json=workers))
    page.route("**/api/queries/q1_1", lambda route: route.fulfill(json=query))
    sign_in(page, cluster, "#/workers")
    expect(page.locator(".tile")).to_have_count(600)
    expect(page.locator(".tile").last).to_be_in_viewport()
    assert sorted(page.locator("tbody .state").all_inner_texts()[:3]) == ["cut off", "draining", "silent"]
    expect(page.locator(".tile[data-state=draining]")).not_to_have_css("background-color", "rgba(0, 0, 0, 0)")
    look(page, "600-workers")
    page.goto(f"{cluster.http_url}/#/queries/q1_1")
    expect(page.get_by_role("row").filter(has_text="w77")).to_have_count(2)
    expect(page.locator("canvas")).to_be_in_viewport(ratio=1)
    look(page, "600-workers-query")


def test_browsing_an_attached_catalog(page, lake):
    lake.make([1], "sales.first")
    lake.make([41, 42], "sales.second")
    sign_in(page, lake.cluster)
    page.get_by_role("link", name="Tables").click()
    page.get_by_role("button", name="lake").click()
    page.get_by_role("button", name="second").click()
    expect(page.get_by_role("heading", name="lake.sales.second")).to_be_visible()
    expect(page.get_by_role("cell", name="bigint")).to_be_visible()
    look(page, "attached")
    page.get_by_role("button", name="Query it").click()
    expect(page.get_by_label("SQL")).to_have_value(re.compile("FROM lake.sales.second"))
