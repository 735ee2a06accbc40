use crate::plan;

#[test]
fn common_shapes_are_planned() {
    for sql in [
        "SELECT i.region, min(s.at), count(*), sum(CASE WHEN s.name = 'a' THEN i.price ELSE 0 END) AS c, count(*) FILTER (WHERE s.at > i.at) FROM sales s JOIN items i ON s.item = i.id GROUP BY i.region ORDER BY c DESC NULLS LAST, i.region",
        "SELECT (SELECT count(*) FROM sales) AS counted, count(*) AS scanned, count(b.id) AS matched FROM sales a LEFT JOIN sales b ON a.id = b.id",
        "SELECT d, count(*), sum(p), min(n) FROM (SELECT count(DISTINCT store) d, sum(price) p, min(name) n FROM sales GROUP BY item) x GROUP BY d ORDER BY d",
        "SELECT max(n), count(*) FILTER (WHERE price * 2 > t) FROM (SELECT price, row_number() OVER (PARTITION BY item ORDER BY id) n, sum(price) OVER (PARTITION BY item) t FROM sales) x",
        "SELECT name FROM sales WHERE CAST(at AS DATE) = DATE '2026-01-02' AND at BETWEEN TIMESTAMP '2026-01-02' - INTERVAL '7 days' AND TIMESTAMP '2026-01-03' ORDER BY price LIMIT 20",
    ] {
        println!("{}", plan(sql).root);
    }
}
