"""The table of cases for the first line of CSV. Any change to that rule must keep all of them."""
import pytest
from lake.files import REFUSED, answer, lake, write  # noqa: F401

HEADERS = [
    "name,city\nAnn,Kiel", "fruit\nApple\nPear", "Country\nSpain", "CustomerID\nALFKI", "who,where\nAnn,Kiel", "fruit,weight\nApple,5",
    "brand,1999\nNike,899", "customer_name,2024\nAnn,5", "shop,0\nKiel,2", "fruit,2023,2024\nApple,5,6", "fruit,2024-01\nApple,5",
    "fruit,weight,2024\nApple,5,6", ",0\nGalaxy,899", ",2023,2024\nKiel,5,6",
]
ROWS = ["1,Ann\n2,Bob", "2024-01-01,5\n2024-01-02,6", "Ann,7,3,5\nBob,2,9,4"]
DOUBTFUL = [
    "Ann,Kiel\nBob,Ulm", "Ann,Valid\nBob,Expired", "apple\npear", "Fruit\nApple", "USA\nGermany", "eBay\nAmazon", "Ann,0\nBob,2",
    "iPhone,1999\nGalaxy,899", "adidas,1999\nNike,899", "adidas,0\nNike,899", "Nokia,2000\nLG,899\nHTC,5", "other,0\nKiel,5",
    ",1999\nGalaxy,899", "total,2000\nKiel,1500", "no name,0\nAnn,5", "north_east,0\nKiel,5", "new york city,2000\nKiel,5", "sales_rep,2024\nAnn,5",
]


def count_of(cluster, tmp_path, text):
    return answer(cluster, f"SELECT count(*) FROM '{write(tmp_path / 'a.csv', text)}'")


@pytest.mark.parametrize("text", HEADERS)
def test_a_header_needs_no_option(lake, tmp_path, text):  # noqa: F811
    assert count_of(lake, tmp_path, text) == [(text.count("\n"),)]


@pytest.mark.parametrize("text", ROWS)
def test_a_row_needs_no_option(lake, tmp_path, text):  # noqa: F811
    assert count_of(lake, tmp_path, text) == [(text.count("\n") + 1,)]


@pytest.mark.parametrize("text", DOUBTFUL)
def test_a_line_that_could_be_either_is_refused(lake, tmp_path, text):  # noqa: F811
    assert count_of(lake, tmp_path, text) == REFUSED
