package clickledger.core.io;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a component that a {@link FormatVersion} added to an older record. While it is null, zero or false it is not
 * written,
 * so the record keeps the bytes and the version that it had before. Every other component must be present.
 *
 * <p>It also marks a constant that a version added to an enum. Only a record that holds it needs that version.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.METHOD, ElementType.PARAMETER, ElementType.FIELD})
public @interface Since {
    int value();
}
