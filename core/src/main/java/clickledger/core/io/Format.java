package clickledger.core.io;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Names a record that is sent, logged or stored. The id and the names of the components are the format; the class may
 * be renamed or moved.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Format {
    /** The id. It never changes, and is never used for anything else. */
    String value();

    /** The {@link FormatVersion} that brought the record. */
    int since() default 1;
}
