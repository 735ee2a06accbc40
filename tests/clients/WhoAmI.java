import java.sql.DriverManager;
import java.util.Properties;

/** Each line of its input is a JDBC URL and its properties, as name=value. Prints whom the server takes each for. */
public class WhoAmI {
    public static void main(String[] arguments) throws Exception {
        for (String line : new String(System.in.readAllBytes()).split("\n")) {
            String[] words = line.split(" ");
            var properties = new Properties();
            for (int i = 1; i < words.length; i++) properties.put(words[i].split("=")[0], words[i].split("=", 2)[1]);
            try (var connection = DriverManager.getConnection(words[0], properties);
                 var rows = connection.createStatement().executeQuery("SELECT current_user, sum(n) FROM sales.orders")) {
                rows.next();
                System.out.println(rows.getString(1) + " " + rows.getLong(2));
            }
        }
    }
}
