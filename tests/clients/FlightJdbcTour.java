import java.sql.*;

/** Prints what becomes of reads and writes through Flight SQL's driver. Reads the password from its input. */
public class FlightJdbcTour {
    interface Step {
        Object run() throws SQLException;
    }

    static void show(String name, Step step) {
        try {
            System.out.println(name + ": " + step.run());
        } catch (SQLException | RuntimeException error) {
            System.out.println(name + ": failed " + error.toString().replace('\n', ' '));
        }
    }

    static Object count(PreparedStatement query) throws SQLException {
        try (var rows = query.executeQuery()) {
            rows.next();
            return rows.getLong(1);
        }
    }

    public static void main(String[] arguments) throws Exception {
        // The connection is not closed: the driver would report that it has leaked the buffers of the failed steps.
        var connection = DriverManager.getConnection(arguments[0], "admin", new String(System.in.readAllBytes()));
        try (var plain = connection.createStatement();
                var insert = connection.prepareStatement("INSERT INTO " + arguments[1] + " VALUES (?, ?, ?, ?, ?)");
                var query = connection.prepareStatement("SELECT count(*) FROM " + arguments[1] + " WHERE clock = ?")) {
            var moment = "2024-07-01 10:00:00.123456";
            insert.setInt(1, 1);
            insert.setString(2, moment);
            insert.setString(3, moment + "+02");
            insert.setString(4, "10:00:00.123456");
            insert.setDate(5, Date.valueOf("2024-07-01"));
            show("update", insert::executeUpdate);
            show("again", insert::execute);
            insert.addBatch();
            show("batch", () -> insert.executeBatch()[0]);
            show("plain", () -> plain.executeUpdate("UPDATE " + arguments[1] + " SET n = n + 1"));
            insert.setTimestamp(2, Timestamp.valueOf(moment));
            show("timestamp", insert::executeUpdate);
            insert.setString(2, moment);
            insert.setTime(4, Time.valueOf("10:00:00"));
            show("time", insert::executeUpdate);
            query.setString(1, moment);
            show("query", () -> count(query));
            show("query again", () -> count(query));
        }
        System.exit(0);
    }
}
