import java.math.BigDecimal;
import java.sql.*;
import java.util.*;

/** Takes a URL, and reads a password. Prints one line for each step. */
public class TrinoJdbcTour {
    public static void main(String[] arguments) throws Exception {
        try (Connection connection = DriverManager.getConnection(arguments[0], "admin", new Scanner(System.in).nextLine());
                Statement statement = connection.createStatement()) {
            show("valid", connection.isValid(60));
            show("create", statement.executeUpdate("CREATE TABLE parcels (id bigint NOT NULL, note varchar COMMENT 'Any text', "
                    + "price decimal(9,2), seen timestamp(6), sent timestamp(6) with time zone, tags array(varchar)) COMMENT 'On their way'"));
            try (PreparedStatement insert = connection.prepareStatement("INSERT INTO parcels VALUES (?, ?, ?, ?, TIMESTAMP '2024-07-01 08:00:00 UTC', ARRAY['a', NULL])")) {
                for (int id = 1; id <= 2; id++) {
                    insert.setLong(1, id);
                    insert.setString(2, id == 1 ? "it's é?" : null);
                    insert.setBigDecimal(3, new BigDecimal("1.50"));
                    insert.setTimestamp(4, Timestamp.valueOf("2024-07-01 10:00:00.123"));
                    insert.addBatch();
                }
                show("batch", Arrays.toString(insert.executeBatch()));
            }
            try (PreparedStatement select = connection.prepareStatement("SELECT * FROM parcels WHERE id = ?")) {
                show("described", select.getMetaData().getColumnTypeName(3) + " " + select.getParameterMetaData().getParameterCount());
                select.setInt(1, 1);
                show("rows", rows(select.executeQuery()));
            }
            show("nested", rows(statement.executeQuery("SELECT MAP(ARRAY[1], ARRAY[0.5e0]), CAST(ROW(1, X'ff' IS NULL) AS row(a tinyint, b boolean)), "
                    + "INTERVAL '-1' DAY, INTERVAL '14' MONTH, nan(), DATE '2024-01-02', TIME '01:02:03', JSON '[1]', NULL")));

            connection.setAutoCommit(false);
            statement.executeUpdate("DELETE FROM parcels");
            connection.rollback();
            show("update", statement.executeUpdate("UPDATE parcels SET price = price * 2"));
            connection.commit();
            connection.setAutoCommit(true);

            DatabaseMetaData catalog = connection.getMetaData();
            show("version", catalog.getDatabaseMajorVersion());
            show("catalogs", rows(catalog.getCatalogs()));
            show("schemas", rows(catalog.getSchemas("crossdock", "pub%")));
            show("tables", rows(catalog.getTables(null, "public", "par%", new String[] {"TABLE"}), "TABLE_CAT", "TABLE_NAME", "REMARKS"));
            show("columns", rows(catalog.getColumns("crossdock", "public", "parcels", null), "COLUMN_NAME", "DATA_TYPE", "COLUMN_SIZE", "DECIMAL_DIGITS", "NULLABLE", "REMARKS"));
            show("types", rows(catalog.getTableTypes()) + " " + rows(catalog.getTypeInfo(), "TYPE_NAME").contains(List.of("varchar")));
            for (ResultSet none : List.of(catalog.getPrimaryKeys(null, null, "parcels"), catalog.getImportedKeys(null, null, "parcels"),
                    catalog.getProcedures(null, null, null), catalog.getProcedureColumns(null, null, null, null), catalog.getUDTs(null, null, null, null),
                    catalog.getSuperTypes(null, null, null), catalog.getSuperTables(null, null, null), catalog.getAttributes(null, null, null, null),
                    catalog.getPseudoColumns(null, null, null, null))) {
                if (none.next()) throw new AssertionError();
            }

            String numbers = "UNNEST(sequence(0, 999))";
            long sum = 0;
            for (ResultSet many = statement.executeQuery("SELECT a * 1000 + b FROM " + numbers + " AS x(a), " + numbers + " AS y(b)"); many.next(); ) {
                sum += many.getLong(1);
            }
            show("many", sum);
            statement.execute("USE information_schema");
            show("use", connection.getSchema());
            try {
                statement.executeQuery("SELECT * FROM nowhere");
            } catch (SQLException error) {
                show("error", error.getErrorCode() + " " + error.getSQLState());
            }
            ResultSet flood = statement.executeQuery("SELECT a AS given_up FROM " + numbers + " AS x(a), " + numbers + " AS y(b), " + numbers + " AS z(c)");
            show("flood", flood.next());
            flood.close();
        }
    }

    static List<List<String>> rows(ResultSet result, String... names) throws SQLException {
        List<List<String>> rows = new ArrayList<>();
        while (result.next()) {
            List<String> row = new ArrayList<>();
            for (int place = 1; place <= (names.length > 0 ? names.length : result.getMetaData().getColumnCount()); place++) {
                row.add(String.valueOf(names.length > 0 ? result.getObject(names[place - 1]) : result.getObject(place)));
            }
            rows.add(row);
        }
        return rows;
    }

    static void show(String step, Object outcome) {
        System.out.println(step + ": " + outcome);
    }
}
