import java.sql.Array;
import java.sql.DriverManager;
import java.util.Arrays;

/** Prints every value and its type: Read URL. The driver turns to the binary format after five runs of a statement. */
public class Read {
    public static void main(String[] arguments) throws Exception {
        try (var connection = DriverManager.getConnection(arguments[0])) {
            for (var table : new String[] {"known", "converted ORDER BY key", "opaque"}) {
                var statement = connection.prepareStatement("SELECT * FROM " + table);
                for (int run = 0; run < 7; run++) {
                    var rows = statement.executeQuery();
                    var columns = rows.getMetaData();
                    while (rows.next()) {
                        for (int column = 1; column <= columns.getColumnCount(); column++) {
                            var value = rows.getObject(column);
                            var shown = value instanceof Array ? Arrays.toString((Object[]) ((Array) value).getArray()) : value;
                            System.out.println(columns.getColumnTypeName(column) + " " + columns.getColumnType(column) + " " + shown);
                        }
                    }
                }
            }
        }
    }
}
