import java.math.BigDecimal;
import java.sql.*;
import java.util.ArrayList;
import java.util.List;

/** What a JDBC tool does: browse, bind parameters, fetch in parts, time out. Reads the password from its input. */
public class JdbcTour {
    public static void main(String[] arguments) throws Exception {
        try (var connection = DriverManager.getConnection(arguments[0], "admin", new String(System.in.readAllBytes()))) {
            browse(connection.getMetaData());
            expect(connection.getSchema(), "public");
            expect(connection.getTransactionIsolation(), Connection.TRANSACTION_READ_COMMITTED);
            bindParameters(connection);
            readQuotients(connection);
            timeOut(connection);
            fetchInParts(connection);
        }
    }

    static void browse(DatabaseMetaData metadata) throws SQLException {
        expect(rows(metadata.getCatalogs(), "TABLE_CAT"), List.of("crossdock"));
        expect(rows(metadata.getSchemas(null, "brow%"), "TABLE_SCHEM"), List.of("browsed"));
        expect(rows(metadata.getTables(null, "browsed", "%", new String[] {"TABLE", "VIEW"}), "TABLE_NAME", "TABLE_TYPE"),
            List.of("parcels TABLE", "names VIEW"));
        expect(rows(metadata.getColumns(null, "browsed", "parcels", "%"), "COLUMN_NAME", "TYPE_NAME"),
            List.of("id int8", "weight numeric", "Note text", "due date", "sent timestamp", "paid bool"));
        expect(rows(metadata.getColumns(null, "browsed", "parcels", "weight"), "COLUMN_SIZE", "DECIMAL_DIGITS"), List.of("12 2"));
        expect(rows(metadata.getPrimaryKeys(null, "browsed", "parcels")), List.of());
        expect(rows(metadata.getImportedKeys(null, "browsed", "parcels")), List.of());
        expect(rows(metadata.getIndexInfo(null, "browsed", "parcels", false, false)), List.of());
        expect(rows(metadata.getFunctions(null, "browsed", "%")), List.of());
        expect(rows(metadata.getProcedures(null, "browsed", "%")), List.of());
        expect(rows(metadata.getTypeInfo(), "TYPE_NAME").contains("numeric"), true);
        expect(metadata.getSQLKeywords().contains("ilike"), true);
        expect(metadata.getMaxColumnNameLength(), 63);
    }

    /** After five runs the driver prepares the statement on the server, and asks for binary results. */
    static void bindParameters(Connection connection) throws SQLException {
        var statement = connection.prepareStatement("SELECT *, ARRAY[id] AS ids, sent - sent AS gap FROM browsed.parcels"
            + " WHERE id = ? AND weight = ? AND \"Note\" = ? AND due = ? AND sent = ? AND paid = ?");
        for (int run = 0; run < 8; run++) {
            statement.setInt(1, 7);
            statement.setBigDecimal(2, new BigDecimal("1.5"));
            statement.setString(3, "fragile");
            statement.setDate(4, Date.valueOf("2024-02-29"));
            statement.setTimestamp(5, Timestamp.valueOf("2024-01-01 12:00:00"));
            statement.setBoolean(6, true);
            var result = statement.executeQuery();
            expect(result.next(), true);
            expect(result.getBigDecimal("weight"), new BigDecimal("1.50"));
            expect(result.getTimestamp("sent"), Timestamp.valueOf("2024-01-01 12:00:00"));
            expect(List.of((Long[]) result.getArray("ids").getArray()), List.of(7L));
            expect(result.getMetaData().getColumnType(8), Types.OTHER);
            expect(result.getMetaData().getColumnTypeName(8), "interval");
        }
    }

    /** `getObject` rounds a value to the scale that its column is described with. */
    static void readQuotients(Connection connection) throws SQLException {
        var result = connection.createStatement().executeQuery("SELECT id / 21.0, weight FROM browsed.parcels WHERE id = 7");
        expect(result.next(), true);
        expect(result.getObject(1), new BigDecimal("0.33333333333333333333"));
        expect(result.getMetaData().getScale(2), 2);
    }

    static void timeOut(Connection connection) throws SQLException {
        var statement = connection.createStatement();
        statement.setQueryTimeout(1);
        try {
            statement.executeQuery("SELECT count(*) FROM generate_series(1, 10000000000000) AS s(n) WHERE n % 7 = 9");
            throw new AssertionError("the query was not cancelled");
        } catch (SQLException error) {
            expect(error.getSQLState(), "57014");
        }
    }

    /** The second query is still running when its first rows have been read, so it comes in parts. */
    static void fetchInParts(Connection connection) throws SQLException {
        connection.setAutoCommit(false);
        var statement = connection.createStatement();
        statement.setFetchSize(1000);
        expect(rows(statement.executeQuery("SELECT order_id FROM orders"), "order_id").stream().distinct().count(), 60_000L);
        var large = statement.executeQuery("SELECT n AS in_parts FROM generate_series(1, 5000000) AS s(n)");
        for (int row = 0; row < 2500; row++) expect(large.next(), true);
        var states = connection.createStatement().executeQuery("SELECT state FROM system.queries WHERE sql LIKE 'SELECT n AS in_parts%'");
        expect(rows(states, "state"), List.of("running"));
        connection.commit();
    }

    static List<String> rows(ResultSet result, String... columns) throws SQLException {
        var rows = new ArrayList<String>();
        while (result.next()) {
            var values = new ArrayList<String>();
            for (var column : columns) values.add(result.getString(column));
            rows.add(String.join(" ", values));
        }
        return rows;
    }

    static void expect(Object got, Object expected) {
        if (!got.equals(expected)) throw new AssertionError("got " + got + ", expected " + expected);
    }
}
