import java.sql.*;

/** Inserts a row through Flight SQL's driver, and rolls back a second. Reads the password from its input. */
public class FlightJdbcWrites {
    public static void main(String[] arguments) throws Exception {
        try (var connection = DriverManager.getConnection(arguments[0], "admin", new String(System.in.readAllBytes()));
                var insert = connection.prepareStatement("INSERT INTO flown VALUES (?, ?, ?)")) {
            var moment = Timestamp.valueOf("2024-07-01 10:00:00.123456");
            insert.setObject(1, 1.6);
            insert.setTimestamp(2, moment);
            insert.setTimestamp(3, moment);
            insert.executeUpdate();
            connection.setAutoCommit(false);
            insert.executeUpdate();
            connection.rollback();
        }
    }
}
