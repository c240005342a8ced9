import java.sql.DriverManager;

/** Runs one statement: Execute URL SQL. */
public class Execute {
    public static void main(String[] arguments) throws Exception {
        try (var connection = DriverManager.getConnection(arguments[0])) {
            connection.createStatement().execute(arguments[1]);
        }
    }
}
