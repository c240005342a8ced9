import java.sql.*;

/** Prints what JDBC's DatabaseMetaData learns of the database at the URL. */
public class Describe {
    public static void main(String[] arguments) throws SQLException {
        try (Connection connection = DriverManager.getConnection(arguments[0])) {
            DatabaseMetaData about = connection.getMetaData();
            System.out.println(about.getDatabaseMajorVersion() + " " + about.getMaxColumnNameLength());
            System.out.println(connection.getSchema() + " " + about.getSQLKeywords().length());
            print(about.getCatalogs());
            print(about.getSchemas());
            print(about.getTypeInfo());
            print(about.getUDTs(null, "public", "%", null));
            print(about.getFunctions(null, "public", "with_tax"));
            print(about.getFunctionColumns(null, "public", "with_tax", "%"));
            for (String schema : new String[] {"public", "billing"}) {
                print(about.getTables(null, schema, "%", null));
                print(about.getColumns(null, schema, "%", "%"));
                print(about.getTablePrivileges(null, schema, "%"));
            }
            for (String[] table : new String[][] {{"public", "orders"}, {"public", "customers"}, {"billing", "Invoice Lines"}}) {
                print(about.getPrimaryKeys(null, table[0], table[1]));
                print(about.getIndexInfo(null, table[0], table[1], false, true));
                print(about.getImportedKeys(null, table[0], table[1]));
                print(about.getExportedKeys(null, table[0], table[1]));
                print(about.getBestRowIdentifier(null, table[0], table[1], 0, true));
            }
            print(connection.createStatement().executeQuery("SELECT * FROM monthly ORDER BY month"));
        }
    }

    /** Sorted, since some of the driver's queries leave the order open. */
    static void print(ResultSet rows) throws SQLException {
        java.util.List<String> lines = new java.util.ArrayList<>();
        while (rows.next()) {
            StringBuilder line = new StringBuilder();
            for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                line.append(rows.getString(column)).append('|');
            }
            lines.add(line.toString());
        }
        lines.stream().sorted().forEach(System.out::println);
        System.out.println(lines.size() + " rows");
    }
}
